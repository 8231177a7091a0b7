//! Cases for datagrams. Those that test the encoding itself are spelt out by hand.

use larkspur_grid::{Axis, Context, Grid, LineId, Pages, Side};
use larkspur_wire::{
    Cells, Channel, Datagram, Header, Hop, Keys, Message, Page, Question, Validator,
};
use serde_json::{Value, json};

use super::{
    BUILDER, CONTEXT, Slot, context_json, flipped, key_of, public_of, seed_of, spelt, with_manifest,
};
use crate::file::Plan;
use crate::input::{hex, noise};

/// One message of each kind, and the envelope other than 0 that may carry it.
const MESSAGES: [(&str, &str, &str); 28] = [
    ("Hello", "00 0102030405060708 bb*8 01 00 0a000001 0201 00 00*4 0301 01 00*15 01 0401", ""),
    ("Greet", "02 09000000", ""),
    ("Seed", "05 09000000 0001 0300 0500 04 eeff", ""),
    ("Done", "06 09000000", ""),
    ("Repair", "07 09000000 02 0300 0400 eeff", ""),
    ("Ask", "08 09000000 0300 ff01 04", ""),
    ("Cells", "09 09000000 0b00 0600 02 eeff", ANSWER),
    ("Poll", "0a 09000000 01 dd*20 06000000", ""),
    ("Yes", "0b 09000000 06000000", ""),
    ("FetchPages", "0d 09000000 0100 0200 00*80", REQUEST),
    ("Fetch", "0e 09000000 0b00 0600 0200 03 00 00*160", REQUEST),
    ("Decline", "10 09000000 01", ANSWER),
    ("Offer", "14 09000000 dd*20", ""),
    ("Accept", "15 09000000 01", ""),
    ("Want", "1b 09000000 07 05 02 c800 01 0330 fff1", ""),
    ("Streamed", "1c 09000000 07 05 0300 01 00 eeff", ""),
    ("Spent", "1d 09000000 07 05 01", ""),
    ("Has", "1e 09000000 05 eeff", ""),
    ("Vouch", "28 09000000 01 dd*20", ""),
    ("Claim", "32 09000000 06000000 eeff", ""),
    ("Rivals", "33 09000000 06000000 eeff", ""),
    ("Piece", "40 02 09000000 0001 0300 05 02010000 cc*64 dd*80 ee", ""),
    ("Page", "41 03 09000000 0300 dd*148 eeff", ANSWER),
    ("ShortPage", "42 03 09000000 0300 dd*132 eeff", ANSWER),
    ("RepairWindow", "43 09000000 02 0300 0400 0020 eeff", ""),
    ("Slim", "46 09000000 0300 05 eeff", ""),
    ("Need", "47 09000000 02 01 3d 04030000", ""),
    ("Room", "48 09000000 02 0301 05040000", ""),
];
const REQUEST: &str = "01 01 0102030405060708";
const ANSWER: &str = "01 03";

pub fn datagram() -> Plan {
    let mut plan = Plan::new(json!({"datagram": "0x"}));
    let within =
        |envelope: &str, body: &str| json!({"/datagram": spelt(&format!("{envelope} {body}"))});
    let from_peer = |body: &str| within("01 00 02010000 05 0700", &format!("{body} aa*12"));
    for (kind, body, allowed) in MESSAGES {
        plan.valid(&format!("{kind} from a peer"), from_peer(body));
        for (envelope, role) in [(REQUEST, "a request"), (ANSWER, "an answer")] {
            let (name, set) = (format!("{kind} as {role}"), within(envelope, body));
            if envelope == allowed {
                plan.valid(&name, set)
            } else {
                plan.invalid("malformed", &name, set)
            }
        }
    }
    let valid = [
        ("a cookie", within("01 02", "0102030405060708")),
        ("busy", within(ANSWER, "10 ffffffff 00")),
        ("expired", from_peer("10 09000000 02")),
        ("unknown", from_peer("10 09000000 03")),
        ("one page needs no padding", within(REQUEST, "0d 09000000 0000 0100")),
        ("no page needs no padding", within(REQUEST, "0d 09000000 0000 0000")),
        ("an odd start takes two pairs", within(REQUEST, "0e 09000000 0a00 0100 0200 01 01 00*80")),
        (
            "no more than 16 are paid for",
            within(REQUEST, "0e 09000000 0b00 0000 0002 04 00 00*1200"),
        ),
        ("a want with long entries", from_peer("1b 09000000 07 05 02 c800 03 030003 ff1f0f")),
        ("a want of nothing", from_peer("1b 09000000 f0 05 00 0000 00")),
        (
            "a streamed piece with its origin",
            from_peer("1c 09000000 07 05 0300 00 01 0001 02010000 cc*64 dd*80 ee"),
        ),
        ("the longest datagram", within(ANSWER, "09 09000000 0b00 0600 02 ee*1460")),
    ];
    valid.into_iter().for_each(|(name, set)| plan.valid(name, set));
    let malformed = [
        ("nothing", within("", "")),
        ("another version", within("02 02", "0102030405060708")),
        ("no such envelope", within("01 04", "0102030405060708")),
        ("a short cookie", within("01 02", "01020304050607")),
        ("a byte after a cookie", within("01 02", "0102030405060708 00")),
        ("no such kind", from_peer("3f 09000000")),
        ("a retired kind", from_peer("0c 09000000")),
        ("no room for a tag", within("01 00 02010000 05 0700", "06 09000000")),
        ("a byte after a message", from_peer("06 09000000 00")),
        ("part of a number", from_peer("0b 09000000 010000")),
        ("the family 6 before 4", from_peer("00 00*17 00 0a000001 0201 01 00*18 00 00*6")),
        ("one family twice", from_peer("00 00*17 00 0a000001 0201 00 00*6 00 00*6")),
        ("half an entry of a list", from_peer("1b 09000000 07 05 02 c800 01 0330 ff")),
        ("long entries that could be short", from_peer("1b 09000000 07 05 02 c800 02 ff0f0f")),
        ("sixteen siblings", from_peer("1b 09000000 07 05 02 c800 02 ff1f10")),
        ("no such form of a want", from_peer("1b 09000000 07 05 02 c800 04 ff1f0f")),
        ("part of an origin", from_peer("1c 09000000 07 05 0300 00 01 0001 dd*147")),
        ("no such reason", within(ANSWER, "10 09000000 04")),
        ("no such hop", within(ANSWER, "41 04 09000000 0300 dd*148")),
        ("part of a header", within(ANSWER, "41 03 09000000 0300 dd*147")),
        ("part of a short header", within(ANSWER, "42 03 09000000 0300 dd*131")),
        ("a flag of 2", within(REQUEST, "0e 09000000 0b00 0600 0200 01 02")),
        ("too little padding", within(REQUEST, "0d 09000000 0100 0200 00*79")),
        ("too much padding", within(REQUEST, "0d 09000000 0100 0200 00*81")),
        ("padding that is not zero", within(REQUEST, "0d 09000000 0100 0200 00*79 01")),
        ("one byte too long", within(ANSWER, "09 09000000 0b00 0600 02 ee*1461")),
    ];
    malformed.into_iter().for_each(|(name, set)| plan.invalid("malformed", name, set));
    plan
}

pub fn mac() -> Plan {
    let secret = key_of(5).shared(&key_of(8).public()).expect("both keys are sound");
    let channel =
        Channel { secret, chain: CONTEXT.chain, sender: Validator(5), recipient: Validator(8) };
    let sent = |channel: Channel| hex(channel.encode(0x0200, 7, &Message::Done { slot: 0x01ff }));
    let mut plan = Plan::new(json!({
        "chain": hex(CONTEXT.chain),
        "seed": hex(seed_of(8)),
        "recipient": 8,
        "latest_slot": 0x0200,
        "sender_key": public_of(5),
        "datagram": sent(channel),
    }));
    let latest = |slot: u64| json!({"/latest_slot": slot});
    plan.valid("the same latest slot", json!({}));
    plan.valid("the recipient is one behind", latest(0x01ff));
    plan.valid("the recipient is one ahead", latest(0x0201));
    plan.invalid("wrong_tag", "the recipient is two ahead", latest(0x0202));
    plan.invalid("wrong_tag", "the recipient is 256 ahead", latest(0x0300));
    let yes = hex(channel.encode(0x0200, 7, &Message::Yes { slot: 0x01f0, nonce: 6 }));
    plan.valid("the roll call goes by the slot that it names", json!({"/datagram": yes}));
    let vouch = Message::Vouch { slot: 0x01f0, question: Question::Member, header: [0xdd; 20] };
    plan.valid("so does a vouch", json!({"/datagram": hex(channel.encode(0x0200, 7, &vouch))}));
    plan.invalid("wrong_tag", "another recipient", json!({"/recipient": 9}));
    plan.invalid("wrong_tag", "another chain", json!({"/chain": hex([0; 32])}));
    plan.invalid("unexpected", "a cookie", json!({"/datagram": spelt("01 02 00*8")}));
    let reflected = sent(Channel { sender: Validator(8), recipient: Validator(5), ..channel });
    plan.invalid("wrong_tag", "the recipient's own datagram", json!({"/datagram": reflected}));
    plan.invalid("wrong_tag", "a key of small order", json!({"/sender_key": spelt("01 00*31")}));
    plan.sweeping(&["/datagram"])
}

fn answer(message: Message) -> Value {
    hex(Datagram::Open(message).encode())
}

pub fn page() -> Plan {
    let Slot { grid, header, .. } = Slot::new();
    let proven = Pages::new(grid.manifest()).page(37);
    let page = |header: &Header, proven: &[u8]| {
        answer(Message::Page(Page::new(Hop::ToAsker, CONTEXT.slot, 37, header, proven)))
    };
    let mut plan = Plan::new(json!({
        "context": context_json(),
        "builder_key": public_of(BUILDER),
        "header_id": hex(header.id(&CONTEXT).0),
        "datagram": page(&header, &proven),
    }));
    plan.valid("a page of the header that is sought", json!({}));
    plan.valid("any header will do", json!({"/header_id": null}));
    plan.invalid("unexpected", "a decline", json!({"/datagram": spelt("01 03 10 29010000 00")}));
    plan.invalid("unexpected", "a cookie", json!({"/datagram": spelt("01 02 00*8")}));
    let short = page(&header, &proven[..proven.len() - 16]);
    plan.invalid("wrong_length", "a short path", json!({"/datagram": short}));
    plan.invalid("header_signature", "another builder", json!({"/builder_key": public_of(0)}));
    let rival = Grid::commit(CONTEXT, b"rival").expect("it fits");
    let signed = Header::sign(&key_of(BUILDER), &CONTEXT, *rival.manifest().commitment());
    let second = page(&signed, &Pages::new(rival.manifest()).page(37));
    plan.invalid("other_header", "the builder's second header", json!({"/datagram": second}));
    let page_of = |context: Context, length| {
        let grid = Grid::of_blob(context, noise("blob", length)).expect("it fits");
        let header = Header::sign(&key_of(BUILDER), &context, *grid.manifest().commitment());
        let page = Page::of(&context, Hop::ToAsker, 37, &header, &Pages::new(grid.manifest()));
        Datagram::Open(Message::Page(page)).encode()
    };
    let tall = hex(page_of(CONTEXT, 70_000));
    let set = json!({"/context/capacity": 70_000, "/header_id": null, "/datagram": tall});
    plan.valid("a tall grid", set);
    plan.invalid("blob_too_long", "over the capacity", json!({"/datagram": tall}));
    let short = page_of(Context { side: Side::MAX, version: 2, ..CONTEXT }, 100);
    let widest =
        |datagram| json!({"/context/side": 1024, "/header_id": null, "/datagram": datagram});
    plan.valid("a short page", widest(hex(&short)));
    plan.invalid("header_signature", "a wrong short page", widest(flipped(&short, 500)));
    plan.invalid(
        "wrong_length",
        "a short page with a short path",
        widest(hex(&short[..short.len() - 16])),
    );
    plan.sweeping(&["/datagram"])
}

pub fn cells() -> Plan {
    let grid = Slot::new().grid;
    let (column, row) = (LineId::new(Axis::Column, 11), LineId::new(Axis::Row, 2));
    let sent = |line, first, count, proven: &[u8]| {
        let proven = proven.to_vec().into();
        answer(Message::Cells(Cells { slot: CONTEXT.slot, line, first, count, proven }))
    };
    let set =
        |line, first, count, proven: &[u8]| json!({"/datagram": sent(line, first, count, proven)});
    let (pair, one) = (grid.line(column).prove(10, 2), grid.line(column).prove(1, 1));
    let base = json!({"datagram": sent(column, 10, 2, &pair)});
    let mut plan = Plan::new(with_manifest(grid.manifest(), base));
    plan.valid("a pair in a column", json!({}));
    plan.valid("a pair in a row", set(row, 4, 2, &grid.line(row).prove(4, 2)));
    plan.valid("one cell", set(column, 1, 1, &one));
    plan.valid("zero cells share a proof", set(column, 6, 2, &grid.line(column).prove(4, 2)));
    plan.invalid("unexpected", "a decline", json!({"/datagram": spelt("01 03 10 29010000 01")}));
    plan.invalid("out_of_range", "a pair at an odd place", set(column, 11, 2, &[]));
    plan.invalid("out_of_range", "no cells", set(column, 10, 0, &[]));
    plan.invalid("wrong_length", "a bare pair", set(column, 10, 2, &pair[..1024]));
    plan.invalid("wrong_length", "a pair that is called one cell", set(column, 10, 1, &pair));
    plan.invalid("wrong_root", "the place beside its own", set(column, 0, 1, &one));
    let tall = Grid::commit(CONTEXT, &noise("blob", 65 * 32_768)).expect("it fits");
    let in_tall = |line, first, proven: &[u8]| {
        let mut set = set(line, first, 2, proven);
        set["/commitment"] = hex(tall.manifest().commitment().to_bytes());
        set["/manifest"] = hex(tall.manifest().as_bytes());
        set
    };
    let last = tall.line(column).prove(1038, 2);
    plan.valid("a pair in the second segment of a tall column", in_tall(column, 1038, &last));
    plan.sweeping(&["/datagram"])
}
