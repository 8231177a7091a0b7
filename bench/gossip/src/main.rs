//! One peer of a gossipsub network on Ethereum's mesh settings. Peer 0 publishes a blob in every slot.
//! Each other syncs it to disk, and prints the slot and the ms since that began.
//!
//! There is no erasure code, commitment or vote, and nothing is paced.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::Write;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use clap::Parser;
use futures::StreamExt;
use libp2p::gossipsub::{
    Behaviour, ConfigBuilder, Event, IdentTopic, MessageAuthenticity, MessageId, ValidationMode,
};
use libp2p::swarm::SwarmEvent;
use libp2p::{Multiaddr, Swarm, SwarmBuilder, noise, tcp, yamux};

/// The size of a blob on Ethereum.
const MESSAGE_BYTES: usize = 128 << 10;

#[derive(Parser)]
struct Plan {
    /// This peer's place in `ports`.
    #[arg(long)]
    number: usize,
    /// Every peer's TCP port on loopback.
    #[arg(long, value_delimiter = ',')]
    ports: Vec<u16>,
    /// The length of each blob.
    #[arg(long)]
    bytes: usize,
    /// The start of slot 0, since 1970.
    #[arg(long)]
    genesis_ms: u64,
    #[arg(long)]
    slot_ms: u64,
    #[arg(long)]
    slots: u32,
}

impl Plan {
    fn start_of(&self, slot: u32) -> SystemTime {
        UNIX_EPOCH + Duration::from_millis(self.genesis_ms + u64::from(slot) * self.slot_ms)
    }

    fn address(&self, number: usize) -> Result<Multiaddr> {
        Ok(format!("/ip4/127.0.0.1/tcp/{}", self.ports[number]).parse()?)
    }
}

fn swarm() -> Result<Swarm<Behaviour>> {
    let config = ConfigBuilder::default()
        .validation_mode(ValidationMode::Anonymous)
        .max_transmit_size(10 << 20)
        .mesh_n(8)
        .mesh_n_low(6)
        .mesh_n_high(12)
        .gossip_lazy(6)
        .history_length(6)
        .history_gossip(3)
        .heartbeat_interval(Duration::from_millis(700))
        .flood_publish(false)
        .message_id_fn(|message| MessageId::new(&blake3::hash(&message.data).as_bytes()[..20]))
        .build()?;
    Ok(SwarmBuilder::with_new_identity()
        .with_tokio()
        .with_tcp(tcp::Config::default().nodelay(true), noise::Config::new, yamux::Config::default)?
        .with_behaviour(|_| Ok(Behaviour::new(MessageAuthenticity::Anonymous, config)?))?
        .with_swarm_config(|config| config.with_idle_connection_timeout(Duration::from_secs(3600)))
        .build())
}

/// A message begins with its slot and its index, so that no two are the same.
fn message(slot: u32, index: u32) -> Vec<u8> {
    let mut message = [slot.to_le_bytes(), index.to_le_bytes()].concat();
    message.resize(MESSAGE_BYTES, 0xa5);
    message
}

fn save(name: &str, messages: &[Vec<u8>], slot: u32, start: SystemTime) -> Result<()> {
    let mut file = File::create(name)?;
    messages.iter().try_for_each(|message| file.write_all(message))?;
    file.sync_data()?;
    println!("{slot} {}", start.elapsed()?.as_millis());
    Ok(fs::remove_file(name)?)
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let (plan, mut swarm, topic) = (Plan::parse(), swarm()?, IdentTopic::new("blobs"));
    let count = plan.bytes.div_ceil(MESSAGE_BYTES);
    swarm.behaviour_mut().subscribe(&topic)?;
    swarm.listen_on(plan.address(plan.number)?)?;
    tokio::time::sleep(Duration::from_secs(2)).await;
    for earlier in 0..plan.number {
        swarm.dial(plan.address(earlier)?)?;
    }
    let (mut next, mut arrived) = (0, HashMap::<u32, Vec<Vec<u8>>>::new());
    loop {
        let wait = plan.start_of(next).duration_since(SystemTime::now()).unwrap_or_default();
        tokio::select! {
            () = tokio::time::sleep(wait) => {
                if next == plan.slots {
                    return Ok(());
                }
                for index in (0..count as u32).filter(|_| plan.number == 0) {
                    swarm.behaviour_mut().publish(topic.clone(), message(next, index))?;
                }
                next += 1;
            }
            event = swarm.select_next_some() => {
                let SwarmEvent::Behaviour(Event::Message { message, .. }) = event else { continue };
                let slot = u32::from_le_bytes(message.data[..4].try_into()?);
                let messages = arrived.entry(slot).or_default();
                messages.push(message.data);
                if messages.len() == count {
                    let (messages, start) = (std::mem::take(messages), plan.start_of(slot));
                    let name = format!("blob-{}-{slot}", plan.number);
                    tokio::task::spawn_blocking(move || {
                        save(&name, &messages, slot, start).expect("the blob is saved");
                    });
                }
            }
        }
    }
}
