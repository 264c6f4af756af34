//! Tests of the `shunter` binary, with real processes, sockets and disks.

mod access;
mod cluster;
mod conflicts;
mod converted_cluster;
mod decomposition;
mod documents;
mod embedded;
mod faults;
mod files;
mod jobs;
mod large_model;
mod levels;
mod maintenance;
mod models;
mod plans;
mod process;
mod replanned_job;
mod replanning;
mod requests;
mod settings;
mod stored_cluster;
mod stored_fixings;
mod stored_job;
mod tolerances;
mod workers;
