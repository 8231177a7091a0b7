//! The data-availability protocol, free of I/O.
