//! `larkspur join`: makes a key a validator of a running devnet, and writes a node's configuration.

use std::fs::File;
use std::io::Write;
use std::net::SocketAddr;
use std::path::{self, PathBuf};

use clap::Args;
use larkspur_daemon::exit::{Failure, Outcome};
use larkspur_daemon::remote::Remote;
use larkspur_devchain::ChainClient;
use larkspur_lab::devnet::UNSHAPED_MBIT;
use larkspur_node::operator::config::{Chain, Config, HTTP_PORT};
use larkspur_node::operator::{adopt_archive, key};
use larkspur_sizing::holdable::Holdable;
use larkspur_wire::{Contact, Keys, SecretKey};

#[derive(Debug, Args)]
pub struct Arguments {
    #[command(flatten)]
    remote: Remote,
    /// The new node's key, from keygen
    #[arg(long, value_name = "FILE", default_value = "node.key")]
    key: PathBuf,
    /// The file with that key's password, if it has one
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
    /// The configuration to write; an existing file is never replaced
    #[arg(long, value_name = "FILE", default_value = "node.toml")]
    config: PathBuf,
    /// The HTTP port [default: 3101, or 3102 with --gateway-only]
    #[arg(long, value_name = "PORT")]
    http_port: Option<u16>,
    /// Make the new node a gateway too
    // It sets `gateway.enabled`, whose comment says what that gains and when to turn it on.
    #[arg(long)]
    gateway: bool,
    /// Do not enrol: configure a gateway that is not a validator
    // A rollup then gets a gateway without a validator's duties. That gain was not measured. It is
    // off because most who join want to validate. Turn it on to serve a rollup only. See
    // journal/archive.md.
    #[arg(long, conflicts_with = "gateway")]
    gateway_only: bool,
}

pub fn run(arguments: Arguments) -> Outcome {
    let text = configure(&arguments)?.to_toml().map_err(Failure::bad_input)?;
    let path = arguments.config.display();
    File::create_new(&arguments.config)
        .and_then(|mut file| file.write_all(text.as_bytes()))
        .map_err(|error| Failure::bad_input(format!("{path}: {error}")))?;
    if arguments.gateway || arguments.gateway_only {
        let config = Config::load(&arguments.config).map_err(Failure::bad_input)?;
        adopt_archive(&config).map_err(Failure::failed)?;
    }
    match arguments.gateway_only {
        true => println!("Start the gateway with: larkspur gateway --config {path}"),
        false => println!("Enrolled. Start the node with: larkspur node --config {path}"),
    }
    Ok(())
}

fn configure(arguments: &Arguments) -> Outcome<Config> {
    let key_file = path::absolute(&arguments.key).map_err(Failure::bad_input)?;
    let password_file = arguments.password_file.as_ref().map(path::absolute).transpose();
    let password_file = password_file.map_err(Failure::bad_input)?;
    let seed = key::read(&key_file, password_file.as_deref()).map_err(Failure::bad_input)?;
    let key = SecretKey::from_seed(&seed).public();
    let about = arguments.remote.client()?.about()?;
    let (Some(chain), Some(boot), Some(contact)) = (about.dev_chain, about.record, about.contact)
    else {
        return Err(Failure::bad_input("that node is not a devnet's, or does not run discovery"));
    };
    let mut config = Config::new(key_file, None, about.network.into(), Chain::Dev(chain));
    config.key_password_file = password_file;
    // A devnet stands for a chain that takes a slot's randomness from the block before.
    config.data_dir = PathBuf::from(arguments.config.file_stem().unwrap_or_default());
    config.data_dir.add_extension("data");
    config.archive.location = config.data_dir.with_extension("archive").display().to_string();
    // The devnet's own gateway has `HTTP_PORT`, and a user may run both kinds of newcomer beside it.
    let usual_port = HTTP_PORT + if arguments.gateway_only { 2 } else { 1 };
    config.http.listen.set_port(arguments.http_port.unwrap_or(usual_port));
    // It listens on loopback, and a devnet's blobs are worth nothing.
    config.gateway.open = arguments.gateway || arguments.gateway_only;
    if arguments.gateway_only {
        config.gateway.nodes = arguments.remote.node.iter().cloned().map(Into::into).collect();
        return Ok(config);
    }
    let unreachable = |error| Failure::failed(format!("cannot enrol at {chain}: {error}"));
    config.validator = Some(ChainClient(chain).enrol(key).map_err(unreachable)?.0);
    let validators = arguments.remote.client()?.peers()?.len() as u32 + 1;
    let held = Holdable::as_published(&about.network.into(), validators);
    if !held.is_full() {
        eprintln!("note: under attack, this network's committee holds about {held}");
    }
    let any_port = SocketAddr::new(route_to(Contact::from(contact).address)?.ip(), 0);
    config.link.listen = any_port;
    (config.link.up_mbit, config.link.down_mbit) = (UNSHAPED_MBIT, UNSHAPED_MBIT);
    config.discovery.listen = Some(any_port);
    config.discovery.boot = vec![boot];
    config.gateway.enabled = arguments.gateway;
    Ok(config)
}

/// This machine's address, as `peer` would see it. Connecting a UDP socket sends nothing.
fn route_to(peer: SocketAddr) -> Outcome<SocketAddr> {
    let socket = std::net::UdpSocket::bind(if peer.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" });
    let address = socket.and_then(|socket| socket.connect(peer).and(socket.local_addr()));
    address.map_err(|error| Failure::failed(format!("no route to {peer}: {error}")))
}
