//! The promises, tested on real processes through the real command line.

mod access;
mod bad_input;
mod benchmarks;
mod changing_sources;
mod collection;
mod database;
mod directories;
mod disks;
mod domains;
mod failed_backups;
mod failures;
mod gateways;
mod growth;
mod harness;
mod interface;
mod monitoring;
mod nights;
mod odd_files;
mod packaging;
mod returning;
mod s3;
mod siege;
mod traps;
mod versions;
mod wrong_disks;
