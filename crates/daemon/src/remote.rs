//! The options that `put`, `get`, `follow` and `join` share: which running node to call, and how.

use std::path::PathBuf;

use clap::Args;
use larkspur_client::{Gateway, Gateways};
use larkspur_node::api::{Client, ClientError};
use larkspur_node::operator::files::read_secret;
use larkspur_text::json::Hex;

use crate::exit::{Failure, Outcome};

/// A running node.
#[derive(Debug, Args)]
pub struct Remote {
    /// The HTTP address of the node or gateway to call. For put, get and follow, repeat it to name
    /// gateways to fail over to
    #[arg(long, value_name = "URL", default_value = "http://127.0.0.1:3100")]
    pub node: Vec<String>,
    /// The file with your API key for that gateway
    #[arg(long, value_name = "FILE")]
    api_key: Option<PathBuf>,
    /// The PEM file of the certificate authority to trust for https [default: the system's]
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
}

impl Remote {
    /// A connection to it.
    pub fn client(&self) -> Outcome<Client> {
        match &self.node[..] {
            [url] => self.connect(url).map(Client),
            _ => Err(Failure::bad_input("only one --node can be given here")),
        }
    }

    /// A client of all the gateways that were named.
    pub fn gateways(&self) -> Outcome<Gateways> {
        let first = Gateways::new(self.connect(&self.node[0])?);
        self.node[1..].iter().try_fold(first, |earlier, url| Ok(earlier.or(self.connect(url)?)))
    }

    fn connect(&self, url: &str) -> Outcome<Gateway> {
        let key =
            self.api_key.as_deref().map(read_secret).transpose().map_err(Failure::bad_input)?;
        let read = |path: &PathBuf| {
            std::fs::read(path)
                .map_err(|it| Failure::bad_input(format!("{}: {it}", path.display())))
        };
        let authorities = self.ca.as_ref().map(read).transpose()?;
        let key = key.map(|key| Hex(key).to_string());
        Gateway::new(url, key, authorities.as_deref()).map_err(Failure::bad_input)
    }
}

impl From<ClientError> for Failure {
    fn from(error: ClientError) -> Self {
        match error {
            ClientError::Refused(400 | 401 | 413, _) => Self::bad_input(error),
            _ => Self::failed(error),
        }
    }
}
