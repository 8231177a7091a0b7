//! The put and the get that `larkspur devnet` shows to somebody who runs it for the first time.

use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use larkspur_client::{ClientError, Gateway, Gateways};

const PAYLOAD: &str = "Hello, Larkspur";
const RETRY_AFTER: Duration = Duration::from_millis(250);

/// A put and a get through a devnet's gateway, on a thread of their own.
pub struct RoundTrip {
    thread: JoinHandle<Result<(), ClientError>>,
    /// Dropping it ends the retries.
    running: Sender<()>,
}

impl RoundTrip {
    /// Starts them. Each is told to `say` once it has succeeded.
    pub fn start(gateway: SocketAddr, say: impl Fn(&str) + Send + 'static) -> Self {
        let (running, ended) = mpsc::channel();
        let thread = thread::spawn(move || {
            let client = Gateways::new(Gateway::new(&gateway.to_string(), None, None)?);
            let commitment = retry(&ended, || client.put(PAYLOAD, None))?;
            say(&format!("put: {PAYLOAD:?} is published, with the commitment {commitment}"));
            let payload = retry(&ended, || client.get(&commitment))?;
            say(&format!("get: that commitment gives {:?}", String::from_utf8_lossy(&payload)));
            Ok(())
        });
        Self { thread, running }
    }

    /// Whether both succeeded. Call it once the gateway has stopped, or it waits for an answer.
    pub fn finish(self) -> Result<(), ClientError> {
        drop(self.running);
        self.thread.join().expect("the client does not panic")
    }
}

/// Repeats `call` while the gateway is starting or has lost a slot, until the devnet has `ended`.
fn retry<T>(
    ended: &Receiver<()>,
    call: impl Fn() -> Result<T, ClientError>,
) -> Result<T, ClientError> {
    loop {
        match call() {
            Err(ClientError::Unreachable(..) | ClientError::Refused(503, _))
                if ended.recv_timeout(RETRY_AFTER) == Err(RecvTimeoutError::Timeout) => {}
            outcome => return outcome,
        }
    }
}
