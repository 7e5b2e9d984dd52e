//! Checks a grid's promises from outside, in the manner of Jepsen. `README.md` lists them.
//!
//! [`load`] uses a grid and writes a [`record`] of every request and answer. [`check`] judges that record. [`run`] does
//! both on one machine, against a grid that it starts and then mistreats.
//!
//! This crate was written from the documents and the public API alone, and must stay so: it is of use only as long as
//! it does not share the blind spots of the code that it checks.

pub mod check;
pub mod faults;
pub mod load;
pub mod record;
pub mod run;
