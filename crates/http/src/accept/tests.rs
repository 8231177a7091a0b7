use std::future::pending;
use std::net::IpAddr;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures_util::future::BoxFuture;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use super::*;

fn party(host: u16) -> Party {
    let [high, low] = host.to_be_bytes();
    Party::Address(IpAddr::from([10, 0, high, low]))
}

#[test]
fn an_ipv6_site_is_one_party() {
    let at = |text: &str| Party::at(text.parse().unwrap());
    assert_eq!(at("[2001:db8:1:2::1]:1"), at("[2001:db8:1:3::2]:2"));
    assert_ne!(at("[2001:db8:1::1]:1"), at("[2001:db8:2::1]:1"));
    assert_ne!(at("[::ffff:10.0.0.1]:1"), at("[::ffff:10.0.0.2]:1"));
}

#[tokio::test(start_paused = true)]
async fn costly_strangers_are_slowed_down_and_do_not_hold_up_another_address() {
    let (turns, polls) = (Arc::new(Turns::new()), Arc::new(AtomicUsize::new(0)));
    for _ in 0..500 {
        let (turns, polls) = (turns.clone(), polls.clone());
        larkspur_runtime::tasks::errand(async move {
            let costly = || {
                polls.fetch_add(1, Ordering::Relaxed);
                std::hint::black_box(blake3::hash(&vec![0; 1 << 20]));
            };
            loop {
                turns.in_turn(party(0), costly).await;
            }
        });
    }
    // Virtual time moves only while every task rests, so this ends only if they are made to.
    sleep(Duration::from_millis(100)).await;
    // One of two addresses may share the lane of the costly one, but hardly both.
    let mut waits = Vec::new();
    for host in [1, 2] {
        let before = polls.load(Ordering::Relaxed);
        turns.in_turn(party(host), || ()).await;
        waits.push(polls.load(Ordering::Relaxed) - before);
    }
    assert!(waits.iter().any(|&polls| polls <= 2), "they waited for {waits:?} polls");
}

/// A port that echoes bytes, and takes the first of them for a key.
async fn echo(mut stream: TcpStream, connection: Connection) -> io::Result<()> {
    let pass = Pass::default();
    loop {
        let byte = stream.read_u8().await?;
        connection.identify(Party::Key([byte; 32]), &pass);
        stream.write_u8(byte).await?;
    }
}

#[tokio::test]
async fn idle_strangers_close_each_other_and_neither_an_old_client_nor_a_new_one() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    larkspur_runtime::tasks::errand(serve(listener, pending::<()>(), echo));
    let answers = async |stream: &mut TcpStream| {
        stream.write_u8(7).await.is_ok() && stream.read_u8().await.is_ok()
    };
    let (began, mut old) = (Instant::now(), TcpStream::connect(address).await.unwrap());
    assert!(answers(&mut old).await);
    let mut idlers = Vec::new();
    for _ in 0..STRANGERS_MAX + 100 {
        idlers.push(TcpStream::connect(address).await.unwrap());
    }
    assert!(answers(&mut TcpStream::connect(address).await.unwrap()).await);
    assert!(answers(&mut old).await);
    assert!(!answers(&mut idlers[0]).await, "it is still open after {:?}", began.elapsed());
}

#[tokio::test]
async fn accepting_stays_within_a_quarter_of_a_core() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    larkspur_runtime::tasks::errand(serve(listener, pending::<()>(), |stream, _| {
        let mut spent = Duration::ZERO;
        while spent < Duration::from_millis(10) {
            spent += crate::turns::timed(|| std::hint::black_box(blake3::hash(&[0; 1 << 16]))).1;
        }
        drop(stream);
        async {}
    }));
    let began = Instant::now();
    for _ in 0..60 {
        _ = TcpStream::connect(address).await.unwrap().read_u8().await;
    }
    // Four times 600 ms, less the second that is saved up. A busy host only makes it longer.
    assert!(began.elapsed() > Duration::from_millis(1400), "{:?}", began.elapsed());
}

#[tokio::test]
async fn a_call_in_progress_passes_its_partys_new_requests() {
    let address = SocketAddr::from(([127, 0, 0, 1], 1));
    let (port, pass) = (Arc::new(Port::new(address)), Pass::default());
    let attend = |handler: BoxFuture<'static, ()>, connection: Connection| {
        connection.identify(party(0), &pass);
        let place = port.strangers.seize(party(0), STRANGER_GRACE).unwrap();
        larkspur_runtime::tasks::errand(port.clone().attend(place, connection, Box::pin(handler)))
    };
    let begun = Arc::new(AtomicUsize::new(0));
    for _ in 0..500 {
        let (connection, begun) = (port.connection(address), begun.clone());
        let own = connection.clone();
        let requests = async move {
            loop {
                own.begin_request().await;
                begun.fetch_add(1, Ordering::Relaxed);
                yield_now().await;
            }
        };
        attend(Box::pin(requests), connection);
    }
    let ten_steps = async {
        for _ in 0..10 {
            yield_now().await;
        }
    };
    attend(Box::pin(ten_steps), port.connection(address)).await.unwrap();
    assert!((1..=20).contains(&begun.load(Ordering::Relaxed)), "{begun:?}");
}

/// A port that trusts whoever sends a byte, and takes 10 ms to accept each of the `costly` next connections.
struct Flooded {
    address: SocketAddr,
    costly: Arc<AtomicUsize>,
    calls: Arc<AtomicUsize>,
}

impl Flooded {
    fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (costly, calls) = <(Arc<AtomicUsize>, Arc<AtomicUsize>)>::default();
        let address = listener.local_addr().unwrap();
        let port = Self { address, costly: costly.clone(), calls: calls.clone() };
        let handle = move |mut stream: TcpStream, connection: Connection| {
            if costly.load(Ordering::Relaxed) > 0 {
                costly.fetch_sub(1, Ordering::Relaxed);
                let mut spent = Duration::ZERO;
                while spent < Duration::from_millis(10) {
                    spent += timed(|| std::hint::black_box(blake3::hash(&[0; 1 << 16]))).1;
                }
            }
            let calls = calls.clone();
            async move {
                if stream.read_u8().await.is_ok() {
                    connection.trust(party(0));
                    calls.fetch_add(1, Ordering::Relaxed);
                }
            }
        };
        larkspur_runtime::tasks::errand(serve(listener, pending::<()>(), handle));
        port
    }

    /// Connects from the loopback address that ends in `host`.
    fn connect(&self, host: u8) -> io::Result<socket2::Socket> {
        let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None)?;
        socket.bind(&SocketAddr::from(([127, 0, 0, host], 0)).into())?;
        socket.connect_timeout(&self.address.into(), Duration::from_secs(3))?;
        Ok(socket)
    }

    /// Connects from `host` until the strangers' time is spent twice over.
    async fn flood(&self, host: u8) {
        self.costly.store(50, Ordering::Relaxed);
        (0..50).for_each(|_| drop(self.connect(host).unwrap()));
        holds_at_once(|| self.costly.load(Ordering::Relaxed) == 0).await;
    }

    /// Whether a call from `host` on a new connection is served without any wait.
    async fn serves(&self, host: u8) -> bool {
        let before = self.calls.load(Ordering::Relaxed);
        self.connect(host).unwrap().send(&[1]).unwrap();
        holds_at_once(|| self.calls.load(Ordering::Relaxed) > before).await
    }
}

/// Whether `condition` comes to hold while virtual time stands still, as it does while this task never rests.
async fn holds_at_once(condition: impl Fn() -> bool) -> bool {
    for _ in 0..2000 {
        if condition() {
            return true;
        }
        yield_now().await;
        std::thread::park_timeout(Duration::from_millis(1));
    }
    false
}

#[tokio::test(start_paused = true)]
async fn a_trusted_party_passes_a_flood_of_connections() {
    let port = Flooded::start();
    assert!(port.serves(3).await);
    port.flood(2).await;
    assert!(port.serves(3).await, "a party that was trusted before waits");
    assert!(port.serves(1).await, "a first call from this host waits");
}

#[tokio::test(start_paused = true)]
async fn strangers_stay_out_until_their_time_is_paid_off() {
    let port = Flooded::start();
    port.flood(2).await;
    assert_eq!(port.connect(2).unwrap_err().kind(), io::ErrorKind::TimedOut);
    sleep(Duration::from_secs(600)).await;
    assert!(port.serves(2).await);
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug ports-11: BROKEN: a trusted party waits behind strangers at its own address"]
async fn a_trusted_party_passes_a_flood_from_its_own_address() {
    let port = Flooded::start();
    assert!(port.serves(1).await);
    port.flood(1).await;
    let is_served = port.serves(1).await;
    assert!(is_served, "BROKEN: a trusted party waits behind strangers at its own address");
}
