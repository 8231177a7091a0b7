//! The service's side of settlement.

use std::io;
use std::num::NonZeroU64;
use std::sync::Arc;

use tokio::net::TcpStream;

use super::Service;
use crate::frames;
use crate::terms::{SHARE, TERM};

impl Service {
    /// Names a term every so many `slots`. One waits until enough validators have registered.
    pub(super) async fn name_terms(self: Arc<Self>, slots: NonZeroU64) {
        let (network, mut number, mut slot) = (self.setup.chain.network, 0, 0);
        loop {
            self.await_announcement(slot).await;
            let first = self.slot(slot);
            let term = self.board.borrow().draft(&network, number, &first, slots);
            if let Ok(Some(_)) = tokio::task::block_in_place(|| term.draw(network.chain)) {
                let json = serde_json::to_vec(&term).expect("a term is JSON");
                self.board.send_modify(|board| board.post(TERM, &json));
                (number, slot) = (number + 1, slot.saturating_add(slots.get()));
            } else {
                slot += 1;
            }
        }
    }

    /// Takes a client's shares, and gives it the terms, with everybody's shares if it `collects` them.
    pub(super) async fn settle(&self, stream: &mut TcpStream, collects: bool) -> io::Result<()> {
        let (mut from_client, mut to_client) = stream.split();
        let listen = async {
            loop {
                let share = frames::receive(&mut from_client, frames::REQUEST_BYTES_MAX).await?;
                self.board.send_modify(|board| board.post(SHARE, &share));
            }
        };
        let speak = async {
            let (mut board, mut from) = (self.board.subscribe(), 0);
            loop {
                let Some((place, frame)) = board.borrow_and_update().frame(from) else {
                    board.changed().await.map_err(io::Error::other)?;
                    continue;
                };
                if collects || frame[0] == TERM {
                    frames::send(&mut to_client, &frame).await?;
                }
                from = place + 1;
            }
        };
        tokio::select! { failure = listen => failure, failure = speak => failure }
    }
}
