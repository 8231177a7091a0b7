//! The thread that reads a builder's socket while it seeds.
//!
//! The event loop gets only what the builder's [`Screen`](larkspur_protocol::Screen) admits. A flood
//! that outruns this thread loses the builder some "done"s, and so can only keep it seeding.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;

use super::handle::Waker;
use super::socket::{Received, Socket};
use crate::tasks;

/// The event loop's end of the thread, which stops reading once this is dropped.
#[derive(Debug)]
pub struct Screener {
    _running: Arc<()>,
}

impl Screener {
    /// Starts to read `socket`, and to show each datagram to `screen`.
    pub fn start(
        socket: &Socket,
        mut screen: impl FnMut(Received) + Send + 'static,
    ) -> io::Result<Self> {
        let mut socket = socket.share();
        let (running, waker) = (Arc::new(()), Waker::new()?);
        let wanted = Arc::downgrade(&running);
        let mut read = move || -> io::Result<()> {
            while wanted.strong_count() > 0 {
                match socket.receive()? {
                    Some(datagram) => screen(datagram),
                    None => waker.wait(Some(socket.as_fd()), None)?,
                }
            }
            Ok(())
        };
        // The event loop, too, ends the process if it cannot read the socket.
        tasks::spawn_thread("screener", move || read().expect("the socket can be read"))?;
        Ok(Self { _running: running })
    }
}
