mod common;
mod hulls;
