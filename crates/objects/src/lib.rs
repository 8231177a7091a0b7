//! Named objects in a folder or in S3, which is where a gateway's archive lies.
//!
//! [`location`] opens a [`store`], and a [`lane`] bounds the requests to it in number and time.

pub mod lane;
pub mod location;
mod s3;
pub mod store;
