//! The records of the log of puts, and their text.
//!
//! A record is one line of words that ends with its checksum, so a torn or rotten line costs only
//! itself. No record changes. Each has a *stamp*, a number that rises with the gateway's clock, and
//! of two records of one kind and subject the one with the greater stamp counts.

use std::fmt;
use std::str::{FromStr, Split};

use larkspur_rollup::commitment::Place;
use larkspur_rollup::namespace::PutId;
use larkspur_wire::{HeaderId, PublicKey, Time};

use crate::admission::ClientId;

/// One line of the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Record {
    Put(PutId, Put),
    Window(PutId, Window),
    Confirmed(PutId, Confirmed),
    Charge(PutId, Charge),
    Debt(ClientId, Debt),
    /// The stamp of a start at which the log's two copies differed. One had gone back, and so the other
    /// may have too. Earlier puts may then have had windows that neither copy has.
    Setback(u64),
}

/// What has been asked of a durable put.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Put {
    pub stamp: u64,
    pub intent: Intent,
    /// Whose line it is in. Each client has one in each namespace.
    pub client: ClientId,
    /// Its place in that line.
    pub turn: u64,
    /// When it came.
    pub since: Time,
    /// A copy in an earlier slot than this is of an earlier put of the same bytes.
    pub first_slot: u64,
    /// So is one in a slot that started before this, unless it lies in this put's window.
    pub first_start: Time,
    /// Where its payload is.
    pub spot: Option<Spot>,
}

/// What is to be done with a durable put that is not published.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Intent {
    Offer,
    /// It is only looked for, since an earlier version may have reported it as failed.
    Hold,
    Abandon,
    /// An earlier version has given it up, for this cause.
    Failed(String),
}

/// Where a payload lies in a spool.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Spot {
    pub spool: String,
    pub offset: usize,
    pub length: usize,
    pub checksum: u64,
}

/// The slots that can have a payload because of an offer, which is made only once this is logged.
///
/// A window is opened only when the ledger has ruled out all of the last one that the new one does
/// not cover. So only a payload's latest window matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Window {
    pub stamp: u64,
    /// The stamp of the durable put that it is for, or zero.
    pub put: u64,
    /// The first slot.
    pub slot: u64,
    /// When the offer lapses. No slot that starts then or later can have it. Zero if it was never sent.
    pub lapses: Time,
    /// The only builder whose slots can have it, if that is known.
    pub builder: Option<PublicKey>,
}

/// A copy that has been read back and archived. It ends every put of the payload that has a lower stamp.
///
/// It saves a search of the ledger, from which it follows. So to lose it costs only time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Confirmed {
    pub stamp: u64,
    pub place: Place,
    /// The start of its slot.
    pub start: Time,
}

/// What a quota has been charged for an ordinary put that is not confirmed. All its tries share that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Charge {
    pub stamp: u64,
    pub client: ClientId,
    /// The first slot in which a copy counts for that put.
    pub first_slot: u64,
    pub length: usize,
    /// What is given back if the payload is not published. It is zero once that is settled.
    pub held: u64,
    /// Whether the payload was published, so that a repeat is free.
    pub is_spent: bool,
}

/// The bytes that a quota lacked at some time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Debt {
    pub stamp: u64,
    pub time: Time,
    pub bytes: u64,
}

/// A number that tells these `bytes` from damaged ones.
pub(crate) fn checksum(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer"))
}

/// `text` with its checksum, as a line that begins with a newline.
pub(crate) fn seal(text: impl fmt::Display) -> String {
    let text = text.to_string();
    format!("\n{text} {:x}", checksum(text.as_bytes()))
}

/// The text of each line of `sealed` whose checksum is right.
pub(crate) fn unseal(sealed: &str) -> impl Iterator<Item = &str> {
    sealed.lines().filter_map(|line| {
        let (text, sum) = line.rsplit_once(' ')?;
        (u64::from_str_radix(sum, 16) == Ok(checksum(text.as_bytes()))).then_some(text)
    })
}

impl fmt::Display for Record {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Put(id, put) => {
                let Put { stamp, client: ClientId(client), turn, first_slot, .. } = put;
                let intent = match &put.intent {
                    Intent::Offer => "offer".into(),
                    Intent::Hold => "hold".into(),
                    Intent::Abandon => "abandon".into(),
                    Intent::Failed(cause) => format!("failed {}", hex::encode(cause)),
                };
                let (since, first_start) = (put.since.0, put.first_start.0);
                write!(out, "put {id} {stamp} {intent} {client} {turn} {since}")?;
                write!(out, " {first_slot} {first_start}")?;
                put.spot.iter().try_for_each(|Spot { spool, offset, length, checksum }| {
                    write!(out, " {spool} {offset} {length} {checksum}")
                })
            }
            Self::Window(id, Window { stamp, put, slot, lapses, builder }) => {
                write!(out, "window {id} {stamp} {put} {slot} {}", lapses.0)?;
                builder.iter().try_for_each(|key| write!(out, " {}", hex::encode(key.0)))
            }
            Self::Confirmed(id, Confirmed { stamp, place, start }) => {
                let Place { slot, header, range } = place;
                let header = hex::encode(header.0);
                write!(out, "confirmed {id} {stamp} {} {slot} {header}", start.0)?;
                write!(out, " {} {}", range.start, range.end)
            }
            Self::Charge(id, Charge { stamp, client, first_slot, length, held, is_spent }) => {
                let client = client.0;
                write!(out, "charge {id} {stamp} {client} {first_slot} {length} {held} {is_spent}")
            }
            Self::Debt(ClientId(client), Debt { stamp, time, bytes }) => {
                write!(out, "debt {client} {stamp} {} {bytes}", time.0)
            }
            Self::Setback(stamp) => write!(out, "setback {stamp}"),
        }
    }
}

/// The words of a line, from the next one on.
pub(crate) struct Words<'a>(Split<'a, char>);

impl<'a> Words<'a> {
    pub fn new(line: &'a str) -> Self {
        Self(line.split(' '))
    }

    pub fn word(&mut self) -> Option<&'a str> {
        self.0.next()
    }

    pub fn parse<T: FromStr>(&mut self) -> Option<T> {
        self.word()?.parse().ok()
    }

    pub fn id(&mut self) -> Option<PutId> {
        PutId::parse(self.word()?)
    }

    pub fn hex<T: TryFrom<Vec<u8>>>(&mut self) -> Option<T> {
        hex::decode(self.word()?).ok()?.try_into().ok()
    }
}

impl Record {
    /// Reads the text of a record.
    pub fn parse(text: &str) -> Option<Self> {
        let words = &mut Words::new(text);
        let kind = words.word()?;
        if kind == "setback" {
            return words.parse().map(Self::Setback);
        }
        if kind == "debt" {
            let (client, stamp) = (ClientId(words.parse()?), words.parse()?);
            let debt = Debt { stamp, time: Time(words.parse()?), bytes: words.parse()? };
            return Some(Self::Debt(client, debt));
        }
        let (id, stamp) = (words.id()?, words.parse()?);
        match kind {
            "put" => Some(Self::Put(id, parse_put(stamp, words)?)),
            "window" => {
                let (put, slot, lapses) = (words.parse()?, words.parse()?, Time(words.parse()?));
                let builder = words.hex().map(PublicKey);
                Some(Self::Window(id, Window { stamp, put, slot, lapses, builder }))
            }
            "confirmed" => {
                let (start, slot) = (Time(words.parse()?), words.parse()?);
                let (header, range) = (HeaderId(words.hex()?), words.parse()?..words.parse()?);
                let place = Place { slot, header, range };
                Some(Self::Confirmed(id, Confirmed { stamp, place, start }))
            }
            "charge" => {
                let (client, first_slot) = (ClientId(words.parse()?), words.parse()?);
                let (length, held, is_spent) = (words.parse()?, words.parse()?, words.parse()?);
                Some(Self::Charge(id, Charge { stamp, client, first_slot, length, held, is_spent }))
            }
            _ => None,
        }
    }
}

fn parse_put(stamp: u64, words: &mut Words) -> Option<Put> {
    let intent = match words.word()? {
        "offer" => Intent::Offer,
        "hold" => Intent::Hold,
        "abandon" => Intent::Abandon,
        "failed" => Intent::Failed(words.hex()?),
        _ => return None,
    };
    let (client, turn, since) = (ClientId(words.parse()?), words.parse()?, Time(words.parse()?));
    let (first_slot, first_start) = (words.parse()?, Time(words.parse()?));
    let spot = match words.parse() {
        Some(spool) => {
            let (offset, length, checksum) = (words.parse()?, words.parse()?, words.parse()?);
            Some(Spot { spool, offset, length, checksum })
        }
        None => None,
    };
    Some(Put { stamp, intent, client, turn, since, first_slot, first_start, spot })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// These lines are a stored format, so a later version must read them too.
    fn lines() -> Vec<String> {
        let (digest, key) = ("ab".repeat(32), "cd".repeat(32));
        vec![
            format!("put {digest}.red 9 offer 7 8 6 5 4 00ff-3-100 20 80 12345"),
            format!("put {digest} 9 hold 7 8 6 5 4"),
            format!("put {digest} 9 abandon 7 8 6 5 4"),
            format!("put {digest} 9 failed 6c617465 7 8 6 5 4"),
            format!("window {digest} 9 8 7 6 {key}"),
            format!("window {digest} 9 0 7 6"),
            format!("confirmed {digest} 9 8 7 {key} 48 148"),
            format!("charge {digest} 9 8 7 100 8192 false"),
            "debt 9 8 7 6".into(),
            "setback 9".into(),
        ]
    }

    #[test]
    fn every_record_survives_its_text() {
        for line in lines() {
            assert_eq!(Record::parse(&line).expect(&line).to_string(), line);
        }
    }

    #[test]
    fn a_torn_line_costs_only_itself() {
        let [first, second] = [0, 4].map(|line| seal(&lines()[line]));
        for length in 0..first.len() {
            let text = format!("{}{second}", &first[..length]);
            assert_eq!(Vec::from_iter(unseal(&text)), [&lines()[4]]);
        }
    }
}
