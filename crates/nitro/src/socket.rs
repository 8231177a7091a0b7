//! A WebSocket whose messages are within the gateway's rations of memory.
//!
//! The library's own socket reads a whole message before its length can be claimed, and keeps
//! buffers as long as the longest. So only its handshake and its frames' headers are used.
//!
//! Invariant: between two messages a socket holds one chunk and one pong. Of a message that has no
//! claim yet, it holds at most `UNCLAIMED_BYTES_MAX`.

use std::io::Cursor;
use std::time::Duration;

use axum::body::{Bytes, HttpBody};
use axum::http::header;
use axum::response::Response;
use futures_util::StreamExt;
use larkspur_http::Party;
use larkspur_http::ration::{Claim, Pace};
use larkspur_http::uploads::Uploads;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter};
use tokio::sync::watch;
use tokio::time::timeout;
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

/// A socket is pinged this often. It is closed if it takes as long to read a chunk.
pub(crate) const PING_EVERY: Duration = Duration::from_secs(30);
/// A socket that sends nothing for this long, not even a pong, is closed.
const SILENCE_MAX: Duration = PING_EVERY.saturating_mul(3);
/// How much is read at a time. A message that is no longer needs no claim.
const CHUNK_BYTES: usize = 16 << 10;
/// How much of a message is read in search of its last frame, which alone shows what to claim. It
/// holds the store of a batch of 1 MB. A message that goes on claims the most that any may have.
const UNCLAIMED_BYTES_MAX: usize = 2 << 20;
/// The longest ping, pong or close (RFC 6455, section 5.5).
const CONTROL_BYTES_MAX: usize = 125;

/// A pong or a close that is owed to the client. A pong replaces one that has not been sent yet.
pub(crate) type Reply = (Control, Vec<u8>);

/// The half of a socket from which requests come.
pub(crate) struct Input<'a, R> {
    stream: BufReader<R>,
    uploads: &'a Uploads,
    party: Party,
    replies: &'a watch::Sender<Reply>,
    /// The claim of the message that is being read, once that is known to be long.
    pace: Option<Pace>,
}

impl<'a, R: AsyncRead + Unpin> Input<'a, R> {
    /// Reads from `stream`, on the account that `party` has in `uploads`.
    pub fn new(
        stream: R,
        uploads: &'a Uploads,
        party: Party,
        replies: &'a watch::Sender<Reply>,
    ) -> Self {
        let stream = BufReader::with_capacity(CHUNK_BYTES, stream);
        Self { stream, uploads, party, replies, pace: None }
    }

    /// The next message, with its claim if it is long. `None` means that the socket must be closed.
    pub async fn message(&mut self) -> Option<(Bytes, Option<Claim>)> {
        let (mut message, mut has_begun, mut room) = (Vec::new(), false, 0);
        loop {
            let (header, length) = self.header().await?;
            let mask = header.mask.filter(|_| !(header.rsv1 || header.rsv2 || header.rsv3))?;
            match header.opcode {
                OpCode::Control(kind) if header.is_final && length <= CONTROL_BYTES_MAX => {
                    let mut content = Vec::new();
                    self.append(&mut content, length, mask, 0.0).await?;
                    match kind {
                        Control::Ping => _ = self.replies.send_replace((Control::Pong, content)),
                        Control::Close => {
                            // The socket ends when this reply has been sent.
                            self.replies.send_replace((Control::Close, content));
                            self.pace = None;
                            drop(message);
                            return std::future::pending().await;
                        }
                        _ => {}
                    }
                }
                OpCode::Data(kind) if has_begun == (kind == Data::Continue) => {
                    has_begun = true;
                    let bytes_max = self.uploads.bytes_max();
                    let end = message.len().checked_add(length).filter(|end| *end <= bytes_max)?;
                    if end > CHUNK_BYTES && self.pace.is_none() {
                        if header.is_final || end > UNCLAIMED_BYTES_MAX {
                            room = if header.is_final { end } else { bytes_max };
                            self.pace = Some(self.uploads.make_room(self.party, room).await);
                        } else {
                            room = UNCLAIMED_BYTES_MAX;
                        }
                        message.shrink_to(room);
                        message.reserve_exact(room - message.len());
                    }
                    // The pace is set for all the room, but the client owes only that of the known length.
                    let credit = room as f64 / end.max(1) as f64;
                    self.append(&mut message, length, mask, credit).await?;
                    if header.is_final {
                        return Some((message.into(), self.pace.take().map(Pace::finish)));
                    }
                }
                _ => return None,
            }
        }
    }

    /// The header of the next frame, and the length of its content.
    async fn header(&mut self) -> Option<(FrameHeader, usize)> {
        let mut bytes = Vec::new();
        loop {
            // Every header has an even length.
            self.append(&mut bytes, 2, [0; 4], 0.0).await?;
            if let Some((header, length)) = FrameHeader::parse(&mut Cursor::new(&bytes)).ok()? {
                return Some((header, length.try_into().ok()?));
            }
        }
    }

    /// Reads `length` more `bytes`, and takes their `mask` off. Each counts as `credit` bytes towards the pace.
    async fn append(
        &mut self,
        bytes: &mut Vec<u8>,
        length: usize,
        mask: [u8; 4],
        credit: f64,
    ) -> Option<()> {
        let end = bytes.len() + length;
        for start in (bytes.len()..end).step_by(CHUNK_BYTES) {
            bytes.resize(end.min(start + CHUNK_BYTES), 0);
            let count = ((bytes.len() - start) as f64 * credit) as usize;
            let read = timeout(SILENCE_MAX, self.stream.read_exact(&mut bytes[start..]));
            let read = match &mut self.pace {
                Some(pace) => pace.step(read, |_| count).await?,
                None => read.await,
            };
            read.ok()?.ok()?;
            bytes[start..].iter_mut().zip(mask.iter().cycle()).for_each(|(byte, key)| *byte ^= key);
        }
        Some(())
    }
}

/// The half of a socket to which answers go. After a method has given `None`, the socket must be closed.
pub(crate) struct Output<W>(BufWriter<W>);

impl<W: AsyncWrite + Unpin> Output<W> {
    pub fn new(stream: W) -> Self {
        Self(BufWriter::new(stream))
    }

    /// Sends the body of `response` as one message, chunk by chunk.
    pub async fn answer(&mut self, response: Response) -> Option<()> {
        let mut left = match response.headers().get(header::CONTENT_LENGTH) {
            Some(length) => length.to_str().ok()?.parse().ok()?,
            None => response.body().size_hint().exact()?,
        };
        self.header(OpCode::Data(Data::Text), left).await?;
        let mut chunks = response.into_body().into_data_stream();
        while let Some(Ok(chunk)) = chunks.next().await {
            left = left.checked_sub(chunk.len() as u64)?;
            self.write(&chunk).await?;
        }
        self.flush().await.filter(|()| left == 0)
    }

    /// Sends a ping, a pong or a close.
    pub async fn control(&mut self, kind: Control, content: &[u8]) -> Option<()> {
        self.header(OpCode::Control(kind), content.len() as u64).await?;
        self.write(content).await?;
        self.flush().await
    }

    async fn header(&mut self, opcode: OpCode, length: u64) -> Option<()> {
        let mut bytes = Vec::new();
        FrameHeader { opcode, ..FrameHeader::default() }.format(length, &mut bytes).ok()?;
        self.write(&bytes).await
    }

    async fn write(&mut self, bytes: &[u8]) -> Option<()> {
        timeout(PING_EVERY, self.0.write_all(bytes)).await.ok()?.ok()
    }

    async fn flush(&mut self) -> Option<()> {
        timeout(PING_EVERY, self.0.flush()).await.ok()?.ok()
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::{Instant, sleep};
    use tungstenite::protocol::frame::Frame;

    use super::*;

    const BYTES_MAX: usize = 100_000;
    /// The longest request with blobs of full size.
    const FULL_SIZE: usize = 32 << 20;
    const TEXT: OpCode = OpCode::Data(Data::Text);
    const MORE: OpCode = OpCode::Data(Data::Continue);
    const PING: OpCode = OpCode::Control(Control::Ping);

    fn frame(opcode: OpCode, is_final: bool, content: &[u8]) -> Vec<u8> {
        let header = FrameHeader { opcode, is_final, mask: Some([1, 2, 3, 4]), ..<_>::default() };
        let mut bytes = Vec::new();
        Frame::from_payload(header, content.to_vec().into()).format(&mut bytes).unwrap();
        bytes
    }

    /// The first message in `frames`, whether it has a claim, and the pong that is owed after it.
    async fn read(frames: &[Vec<u8>]) -> Option<(Vec<u8>, bool, Vec<u8>)> {
        let (uploads, bytes) = (Uploads::new(BYTES_MAX, 1), frames.concat());
        let replies = watch::Sender::new((Control::Pong, Vec::new()));
        let (message, claim) =
            Input::new(&bytes[..], &uploads, Party::Client(0), &replies).message().await?;
        Some((message.into(), claim.is_some(), replies.borrow().1.clone()))
    }

    /// The frames of a message of `count` times 25 kB.
    fn fragments(count: usize) -> Vec<Vec<u8>> {
        let opcode = |number| if number == 1 { TEXT } else { MORE };
        (1..=count).map(|number| frame(opcode(number), number == count, &[0; 25_000])).collect()
    }

    /// Whether a message arrives, with a claim, if `client` sends ten of its `pieces` a second.
    async fn arrives(uploads: &Uploads, client: u64, pieces: Vec<Vec<u8>>) -> bool {
        let (mut near, far) = tokio::io::duplex(CHUNK_BYTES);
        let send = async {
            for piece in pieces {
                sleep(Duration::from_millis(100)).await;
                near.write_all(&piece).await.unwrap();
            }
            std::future::pending().await
        };
        let replies = watch::Sender::new((Control::Pong, Vec::new()));
        let mut input = Input::new(far, uploads, Party::Client(client), &replies);
        tokio::select! {
            message = input.message() => matches!(message, Some((_, Some(_)))),
            never = send => never,
        }
    }

    /// When another client has room for the longest request, for which it asks after `delay_s`.
    async fn rival(uploads: &Uploads, delay_s: u64) -> Duration {
        let began = Instant::now();
        sleep(Duration::from_secs(delay_s)).await;
        uploads.make_room(Party::Client(99), uploads.bytes_max()).await;
        began.elapsed()
    }

    /// Whether a message of `count` fragments arrives while another client holds 20 MiB.
    async fn passes_a_long_upload(count: usize) -> bool {
        let uploads = Uploads::new(FULL_SIZE, 1);
        let _upload = uploads.make_room(Party::Client(1), 20 << 20).await.finish();
        timeout(Duration::from_secs(30), arrives(&uploads, 0, fragments(count))).await == Ok(true)
    }

    #[tokio::test(start_paused = true)]
    async fn fragments_on_a_slow_link_keep_their_room() {
        for (count, delay_s) in [(80, 1), (240, 10)] {
            let uploads = Uploads::new(FULL_SIZE, 1);
            let message = arrives(&uploads, 0, fragments(count));
            assert!(tokio::join!(message, rival(&uploads, delay_s)).0, "{count}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn fragments_that_drip_give_way_despite_pings() {
        let uploads = Uploads::new(FULL_SIZE, 1);
        let drip = [frame(MORE, false, &[0; 100]), frame(PING, true, &[0; 125]).repeat(500)];
        let pieces = [&fragments(100)[..99], &vec![drip.concat(); 100]].concat();
        let (has_arrived, waited) = tokio::join!(arrives(&uploads, 0, pieces), rival(&uploads, 10));
        assert!(!has_arrived && waited < Duration::from_secs(13), "{waited:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn long_fragmented_messages_all_arrive() {
        let uploads = Uploads::new(FULL_SIZE, 1);
        let all = [0, 0, 1, 2].map(|client| arrives(&uploads, client, fragments(140)));
        assert_eq!(join_all(all).await, [true; 4]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_short_fragmented_message_passes_a_long_upload() {
        assert!(passes_a_long_upload(8).await && passes_a_long_upload(80).await);
    }

    #[tokio::test(start_paused = true)]
    #[ignore = "known bug ports-17: BROKEN: a message waits although there is room for it"]
    async fn a_long_fragmented_message_passes_a_long_upload() {
        let has_passed = passes_a_long_upload(120).await;
        assert!(has_passed, "BROKEN: a message waits although there is room for it");
    }

    #[tokio::test]
    async fn fragments_are_joined_around_pings() {
        let long = Vec::from_iter((0..BYTES_MAX).map(|index| (index % 251) as u8));
        let frames = [
            frame(TEXT, false, &long[..7]),
            frame(PING, true, b"first"),
            frame(MORE, false, &long[7..1000]),
            frame(PING, true, b"last"),
            frame(MORE, true, &long[1000..]),
        ];
        assert_eq!(read(&frames).await, Some((long, true, b"last".into())));
        assert_eq!(read(&[frame(TEXT, true, b"{}")]).await, Some((b"{}".into(), false, vec![])));
    }

    #[tokio::test]
    async fn malformed_frames_close_the_socket() {
        let malformed = [
            frame(TEXT, true, &[0; BYTES_MAX + 1]),
            [frame(TEXT, false, &[0; BYTES_MAX]), frame(MORE, true, b"x")].concat(),
            frame(MORE, true, b"x"),
            frame(TEXT, false, b"x"),
            frame(PING, false, b"x"),
            frame(PING, true, &[0; CONTROL_BYTES_MAX + 1]),
            b"\x81\x01x".into(),
            [&b"\x81"[..], &[0xff; 13]].concat(),
        ];
        for (number, bytes) in malformed.into_iter().enumerate() {
            assert_eq!(read(&[bytes, frame(TEXT, true, b"{}")]).await, None, "{number}");
        }
    }
}
