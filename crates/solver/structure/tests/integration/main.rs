mod common;
mod hulls;
mod line_counts;
mod networks;
mod products;
mod timetables;
