mod certificates;
mod context;
mod cycles;
mod enumeration;
mod prices;
mod problems;
mod source;
