mod certificates;
mod context;
mod enumeration;
mod problems;
mod source;
