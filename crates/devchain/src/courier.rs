//! Carries terms and shares between a process's desk and the chain service.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use larkspur_node::operator::Settling;
use larkspur_signers::Desk;
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::frames::{self, Request};
use crate::terms::{SHARE, TERM};

/// Takes part in settlement, until it is dropped. It outlasts any outage of the service.
pub(super) async fn settle(chain: SocketAddr, part: Settling, retry_after: Duration) {
    part.desk.wait_for_join().await;
    loop {
        let Err(error) = exchange(chain, &part).await;
        tracing::debug!(%error, "the chain's terms cannot be heard");
        sleep(retry_after).await;
    }
}

async fn exchange(
    chain: SocketAddr,
    Settling { desk, signer, collects }: &Settling,
) -> io::Result<Infallible> {
    let mut stream = TcpStream::connect(chain).await?;
    let request = Request::Settle { signer: signer.map(Box::new), collects: *collects };
    frames::send(&mut stream, &request.encode()).await?;
    let (mut from_chain, mut to_chain) = stream.split();
    let listen = async {
        loop {
            hear(desk, &frames::receive(&mut from_chain, frames::ANSWER_BYTES_MAX).await?).await?;
        }
    };
    let speak = async {
        let mut from = 0;
        loop {
            let shares;
            (shares, from) = desk.own_shares(from, Duration::from_hours(1)).await;
            for share in shares {
                frames::send(&mut to_chain, &share.to_bytes()).await?;
            }
        }
    };
    tokio::select! { failure = listen => failure, failure = speak => failure }
}

async fn hear(desk: &Arc<Desk>, frame: &[u8]) -> io::Result<()> {
    match frame {
        [TERM, json @ ..] => {
            _ = desk.name_term(serde_json::from_slice(json)?).await.map_err(io::Error::other)?
        }
        [SHARE, share @ ..] => _ = desk.take_shares(&[share.to_vec()]).await,
        _ => return Err(io::ErrorKind::InvalidData.into()),
    }
    Ok(())
}
