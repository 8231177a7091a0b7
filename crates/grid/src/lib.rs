//! The blob, its erasure codes, its commitment and its fingerprints.
