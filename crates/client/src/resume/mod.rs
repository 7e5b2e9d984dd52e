//! Lets an interrupted backup go on. `frontier` watches a put's tree grow, and `keeper` gives what is stored of it a root.

mod frontier;
pub(crate) mod keeper;
