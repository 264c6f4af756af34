//! Tests of the `shunter` binary, with real processes, sockets and disks.

mod access;
mod cluster;
mod embedded;
mod faults;
mod files;
mod jobs;
mod models;
mod plans;
mod process;
