//! The option that `put`, `get` and `join` share: which running node to call.

use clap::Args;
use larkspur_node::api::{Client, ClientError};

use crate::exit::Failure;

/// A running node.
#[derive(Debug, Args)]
pub struct Remote {
    /// The HTTP address of the node or gateway to call
    #[arg(long, value_name = "URL", default_value = "http://127.0.0.1:3100")]
    node: String,
}

impl Remote {
    /// A connection to it.
    pub fn client(&self) -> Client {
        Client::new(&self.node)
    }
}

impl From<ClientError> for Failure {
    fn from(error: ClientError) -> Self {
        match error {
            ClientError::Refused(400 | 413, _) => Self::bad_input(error),
            _ => Self::failed(error),
        }
    }
}
