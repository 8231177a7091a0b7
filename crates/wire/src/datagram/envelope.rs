//! The envelopes, which say how far a message can be believed.
//!
//! | Second byte | Envelope | Believed because |
//! |---|---|---|
//! | 0 | from a validator | of its MAC, under a key that only the two validators have |
//! | 1 | a reader's request | its cookie shows that the reader is at its address |
//! | 2 | a cookie for a reader | a wrong one costs a round trip |
//! | 3 | an answer for a reader | pages and cells prove themselves; a decline is only counted |

use bytes::{BufMut, Bytes};

use crate::cursor::{Cursor, Malformed};
use crate::datagram::hello::Cookie;
use crate::datagram::mac::{FROM_PEER, PeerDatagram};
use crate::datagram::message::Message;
use crate::identity::Validator;
use crate::limits::{DATAGRAM_BYTES_MAX, VERSION};

const REQUEST: u8 = 1;
const COOKIE: u8 = 2;
const OPEN: u8 = 3;

/// A parsed datagram.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Datagram {
    /// An answer for a reader, from anybody. A node drops it unread, unless it has asked there as a reader.
    Open(Message),
    /// A message from a validator, not yet authenticated.
    FromPeer(PeerDatagram),
    /// A reader's [`Message::Fetch`] or [`Message::FetchPages`].
    Request(Cookie, Message),
    /// The cookie that a reader must use.
    Cookie(Cookie),
}

impl Datagram {
    /// The first two bytes of all that is sent to a reader, and of nothing else.
    pub const FOR_READERS: [[u8; 2]; 2] = [[VERSION, COOKIE], [VERSION, OPEN]];

    /// Parses a datagram, checking nothing but its form.
    pub fn decode(datagram: Bytes) -> Result<Self, Malformed> {
        let mut input = Cursor::new(&datagram);
        if datagram.len() > DATAGRAM_BYTES_MAX || input.u8()? != VERSION {
            return Err(Malformed);
        }
        let parsed = match input.u8()? {
            FROM_PEER => return PeerDatagram::decode(datagram).map(Self::FromPeer),
            OPEN => match Message::decode(&datagram, input.rest())? {
                answer @ (Message::Cells(_) | Message::Page(_) | Message::Decline { .. }) => {
                    Self::Open(answer)
                }
                _ => return Err(Malformed),
            },
            REQUEST => match (Cookie(input.array()?), Message::decode(&datagram, input.rest())?) {
                (cookie, request @ (Message::Fetch(_) | Message::FetchPages { .. })) => {
                    Self::Request(cookie, request)
                }
                _ => return Err(Malformed),
            },
            COOKIE => Self::Cookie(Cookie(input.array()?)),
            _ => return Err(Malformed),
        };
        input.end()?;
        Ok(parsed)
    }

    /// The version and the claimed sender of a validator's datagram, if the version is not ours.
    /// Every version keeps these first six bytes.
    pub fn other_version(datagram: &[u8]) -> Option<(u8, Validator)> {
        let &[version, envelope, ref sender @ ..] = datagram.first_chunk::<6>()?;
        let sender = Validator(u32::from_le_bytes(*sender));
        (version != VERSION && envelope == FROM_PEER).then_some((version, sender))
    }

    /// The bytes to send.
    pub fn encode(&self) -> Bytes {
        let mut out = vec![VERSION];
        match self {
            Self::FromPeer(datagram) => return datagram.bytes.clone(),
            Self::Open(message) => {
                out.put_u8(OPEN);
                message.encode(&mut out);
            }
            Self::Request(cookie, message) => {
                out.put_u8(REQUEST);
                out.put_slice(&cookie.0);
                message.encode(&mut out);
            }
            Self::Cookie(cookie) => {
                out.put_u8(COOKIE);
                out.put_slice(&cookie.0);
            }
        }
        out.into()
    }
}
