//! The thread that reads a builder's socket while it seeds.
//!
//! The event loop gets only what the builder's [`Screen`] admits. A flood that outruns this thread
//! loses the builder some "done"s, and so can only keep it seeding.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;

use larkspur_protocol::{Input, Screen};

use super::handle::{InputSender, Waker};
use super::socket::{Received, Socket};
use crate::tasks;

/// The event loop's end of the thread, which stops reading once this is dropped.
#[derive(Debug)]
pub(super) struct Screener {
    _running: Arc<()>,
}

impl Screener {
    /// Starts to read `socket`, and to `deliver` what `screen` admits.
    pub(super) fn start(
        mut socket: Socket,
        mut screen: Screen,
        deliver: InputSender,
    ) -> io::Result<Self> {
        let (running, waker) = (Arc::new(()), Waker::new()?);
        let wanted = Arc::downgrade(&running);
        let mut read = move || -> io::Result<()> {
            while wanted.strong_count() > 0 {
                match socket.receive()? {
                    Some(Received { from, bytes, .. }) if screen.admits(&bytes) => {
                        _ = deliver(Input::datagram(from, bytes));
                    }
                    Some(_) => {}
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
