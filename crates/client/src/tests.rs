//! The client against made-up gateways that fail, hang and lie.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use larkspur_rollup::bundle::Digest;
use larkspur_text::json::Hex;
use serde_json::{Value, from_value, json};

use crate::{ClientError, Commitment, Gateway, Gateways, HeaderId, Trusted, ValidatorSetJson};

const DENIAL: &str = r#"{"code": 404, "message": "it was never published"}"#;

/// A gateway that gives each path a status and a body.
fn scripted(answer: impl Fn(&str) -> (u16, Vec<u8>) + Send + 'static) -> Gateway {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for connection in listener.incoming() {
            let mut input = BufReader::new(connection.unwrap());
            let lines = input.by_ref().lines().map(Result::unwrap);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let length =
                head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            input.read_exact(&mut vec![0; length.unwrap_or(0)]).unwrap();
            let (status, body) = answer(head[0].split(' ').nth(1).unwrap());
            let head = format!("HTTP/1.1 {status} -\r\nconnection: close\r\n\r\n");
            _ = input.get_mut().write_all(&[head.as_bytes(), &body].concat());
        }
    });
    Gateway::new(&address, None, None).unwrap()
}

fn always(status: u16, body: impl Into<Vec<u8>>) -> Gateway {
    let body = body.into();
    scripted(move |_| (status, body.clone()))
}

/// A gateway whose stream has the slots at these distances from the first, and is then cut short.
fn streaming(steps: &'static [u64]) -> Gateway {
    scripted(|path| {
        let from: u64 =
            path.strip_prefix("/v1/namespaces/a/stream?from=").unwrap().parse().unwrap();
        let event = |step| {
            let slot = u64::to_string(&(from + step));
            let listing =
                json!({"first_slot": slot, "slot": slot, "header": null, "commitments": []});
            format!(":\n\nevent: listing\ndata: {listing}\n\n")
        };
        (200, (steps.iter().map(event).collect::<String>() + "data: {\"first_sl").into())
    })
}

fn keccak(payload: &str) -> Commitment {
    Commitment::Keccak(Digest::of(payload.as_bytes()))
}

#[test]
fn a_get_passes_bad_gateways_and_stays_with_the_good_one() {
    let calls = Arc::new(AtomicUsize::new(0));
    let counted = calls.clone();
    let liar = scripted(move |_| (200, vec![counted.fetch_add(1, Relaxed) as u8]));
    let hanging = scripted(|_| {
        loop {
            std::thread::park()
        }
    });
    let gateways = Gateways::new(liar).or(hanging).or(always(404, "")).or(always(200, "batch"));
    for _ in 0..2 {
        assert_eq!(gateways.get(&keccak("batch")).unwrap(), "batch");
    }
    assert_eq!(calls.load(Relaxed), 1);
}

#[test]
fn not_found_takes_every_gateway() {
    let error =
        |other| Gateways::new(always(404, DENIAL)).or(other).get(&keccak("batch")).unwrap_err();
    assert!(error(always(404, DENIAL)).is_not_found());
    for status in [200, 401, 404, 503] {
        assert!(!error(always(status, "")).is_not_found());
    }
}

#[test]
fn a_put_fails_over_with_its_namespace() {
    let route = format!("/put/{}?namespace=a", keccak("batch"));
    let honest =
        scripted(move |path| (if path == route { 200 } else { 400 }, keccak("batch").to_bytes()));
    let gateways =
        Gateways::new(always(503, "")).or(always(200, keccak("other").to_bytes())).or(honest);
    assert_eq!(gateways.put_keccak("batch", "a".parse().ok()).unwrap(), keccak("batch"));
}

#[test]
fn a_generic_put_takes_no_keccak_commitment() {
    let liar = Gateways::new(always(200, keccak("batch").to_bytes()));
    assert!(matches!(liar.put("batch", None), Err(ClientError::Wrong(_))));
}

#[test]
fn following_gives_each_slot_once() {
    let gateways = Gateways::new(always(503, "")).or(streaming(&[0, 2])).or(streaming(&[0, 1, 1]));
    let slots = gateways.follow("a".parse().unwrap(), 7).map(|listing| listing.unwrap().slot);
    assert_eq!(Vec::from_iter(slots.take(6)), [7, 8, 9, 10, 11, 12]);
}

#[test]
fn following_ends_only_if_all_refuse() {
    let first =
        |other| Gateways::new(always(401, "")).or(other).follow("a".parse().unwrap(), 0).try_next();
    assert!(first(always(410, "")).unwrap_err().is_final());
    assert!(!first(always(429, "")).unwrap_err().is_final());
}

/// What the base of a file of vectors trusts.
fn trusted(base: &Value) -> Trusted {
    let hash = |name| from_value::<Hex<32>>(base[name].clone()).ok().map(|Hex(bytes)| bytes);
    let validators: ValidatorSetJson = from_value(base["validators"].clone()).unwrap();
    Trusted {
        chain: hash("chain").unwrap(),
        validators: validators.try_into().unwrap(),
        randomness: hash("randomness").unwrap(),
        header: hash("header_id").map(HeaderId),
        committee: from_value(base["committee"].clone()).unwrap(),
        quorum: from_value(base["quorum"].clone()).unwrap(),
    }
}

/// A gateway that serves the proof in `base` without its votes.
fn forger(base: &Value) -> Gateways {
    let mut forged = base["proof"].clone();
    forged["votes"] = json!([]);
    Gateways::new(always(200, forged.to_string()))
}

#[test]
fn a_forged_proof_is_passed_over() {
    let vectors: Value = include_str!("../../../spec/vectors/proof.json").parse().unwrap();
    let (base, commitment) = (&vectors["base"], vectors["cases"][0]["output"].as_str().unwrap());
    let (commitment, trusted) = (commitment.parse().unwrap(), trusted(base));
    assert!(matches!(forger(base).verify(&commitment, &trusted), Err(ClientError::Unproven(_))));
    let both = forger(base).or(always(200, base["proof"].to_string()));
    assert_eq!(both.verify(&commitment, &trusted).unwrap().commitment, commitment);
}

#[test]
fn a_forged_listing_is_passed_over() {
    let vectors: Value = include_str!("../../../spec/vectors/listing.json").parse().unwrap();
    let base = &vectors["base"];
    let (namespace, slot) =
        (from_value(base["namespace"].clone()).unwrap(), base["slot"].as_u64().unwrap());
    let verify = |gateways: Gateways| gateways.verify_listing(namespace, slot, &trusted(base));
    assert!(matches!(verify(forger(base)), Err(ClientError::Unproven(_))));
    let listed = verify(forger(base).or(always(200, base["proof"].to_string()))).unwrap();
    assert_eq!(
        Value::from_iter(listed.iter().map(Commitment::to_string)),
        vectors["cases"][0]["output"]
    );
}

#[test]
fn a_proxys_404_ends_following_only_at_an_unproven_url() {
    let (calls, namespace) = (AtomicUsize::new(0), "a".parse().unwrap());
    let restarting = Gateways::new(scripted(move |path| {
        let slot = path.split_once("from=").unwrap().1;
        let listing = json!({"first_slot": slot, "slot": slot, "header": null, "commitments": []});
        match calls.fetch_add(1, Relaxed) {
            1 => (404, Vec::new()),
            _ => (200, format!("event: listing\ndata: {listing}\n\n").into()),
        }
    }));
    let slots = restarting.follow(namespace, 7).take(2).map(|listing| listing.unwrap().slot);
    assert_eq!(Vec::from_iter(slots), [7, 8]);
    let mistyped = Gateways::new(always(404, "")).follow(namespace, 7).next();
    assert!(matches!(mistyped, Some(Err(ClientError::Foreign(_)))));
}
