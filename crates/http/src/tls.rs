//! TLS for the TCP ports, through `rustls`.
//!
//! The HTTP port shows an ordinary certificate from a file. Between a gateway and a builder there
//! is no certificate authority: each shows a self-signed certificate for its own Ed25519 key, as
//! in libp2p's TLS handshake. The chain names the builder's key, and the builder lists its
//! gateways' keys. Only the key of such a certificate counts, and never its names or dates.

use std::io;
use std::path::Path;
use std::sync::Arc;

use larkspur_text::file;
use larkspur_wire::PublicKey;
use parking_lot::RwLock;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
};
use tokio_rustls::TlsAcceptor;

/// What comes before the seed in an Ed25519 key's PKCS #8 encoding (RFC 8410).
const SECRET_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// What comes before an Ed25519 public key in a certificate (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// The HTTP port's certificate, which can be replaced while the port is served.
#[derive(Debug)]
pub struct Certificate(RwLock<Arc<CertifiedKey>>);

impl Certificate {
    /// Reads the certificate chain and its key from two PEM files.
    pub fn read(certificates: &Path, key: &Path) -> io::Result<Self> {
        fn parse<T>(path: &Path, parse: fn(&[u8]) -> Result<T, pem::Error>) -> io::Result<T> {
            let pem = file::read(path).map(|pem| file::tidy_pem(&pem));
            let parsed = pem.and_then(|pem| parse(pem.as_bytes()).map_err(io::Error::other));
            parsed.map_err(|error| io::Error::other(format!("{}: {error}", path.display())))
        }
        let chain = parse(certificates, |pem| CertificateDer::pem_slice_iter(pem).collect())?;
        let key = parse(key, PrivateKeyDer::from_pem_slice)?;
        let certified =
            CertifiedKey::from_der(chain, key, &provider()).map_err(io::Error::other)?;
        Ok(Self(RwLock::new(Arc::new(certified))))
    }

    /// Shows `new` to those who connect from now on.
    pub fn replace(&self, new: Self) {
        *self.0.write() = new.0.into_inner();
    }

    /// The server's side of TLS with this certificate.
    pub fn acceptor(self: Arc<Self>) -> TlsAcceptor {
        let config = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .expect("the provider has the default versions");
        Arc::new(config.with_no_client_auth().with_cert_resolver(self)).into()
    }
}

impl ResolvesServerCert for Certificate {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.0.read().clone())
    }
}

/// A node's own Ed25519 key, with a certificate that it has signed for itself.
pub struct SelfSigned {
    certificate: CertificateDer<'static>,
    key: PrivatePkcs8KeyDer<'static>,
}

impl SelfSigned {
    /// The certificate of the key with this seed. The key also signs votes and headers, which are
    /// 32-byte digests, and so never look like what TLS signs.
    pub fn new(seed: &[u8; 32]) -> Self {
        let key = PrivatePkcs8KeyDer::from([SECRET_KEY_PREFIX, seed].concat());
        let signed = rcgen::KeyPair::try_from(&key)
            .and_then(|pair| rcgen::CertificateParams::default().self_signed(&pair));
        Self { certificate: signed.expect("any seed is an Ed25519 key").into(), key }
    }

    /// The server's side. A client may show any key or none, and `key_of` tells which.
    pub fn acceptor(&self) -> TlsAcceptor {
        let config = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3")
            .with_client_cert_verifier(Arc::new(KeyVerifier(None)))
            .with_single_cert(vec![self.certificate.clone()], self.key.clone_key().into());
        Arc::new(config.expect("the certificate is for this key")).into()
    }

    /// The client's side, which talks only to the holder of `server`.
    pub fn client_of(&self, server: PublicKey) -> ClientConfig {
        ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(KeyVerifier(Some(server))))
            .with_client_auth_cert(vec![self.certificate.clone()], self.key.clone_key().into())
            .expect("the certificate is for this key")
    }
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

/// The Ed25519 key that `certificate` is for.
pub(crate) fn key_of(certificate: &CertificateDer) -> Option<PublicKey> {
    let encoded = ParsedCertificate::try_from(certificate).ok()?.subject_public_key_info();
    encoded.strip_prefix(PUBLIC_KEY_PREFIX)?.try_into().ok().map(PublicKey)
}

/// Accepts a peer that proves to hold an Ed25519 key: this one, if one is given.
#[derive(Debug)]
struct KeyVerifier(Option<PublicKey>);

impl KeyVerifier {
    fn check(&self, certificate: &CertificateDer) -> Result<(), Error> {
        let key = key_of(certificate).filter(|key| self.0.is_none_or(|wanted| wanted == *key));
        key.map(drop).ok_or(CertificateError::ApplicationVerificationFailure.into())
    }
}

/// The methods that `rustls` asks of the verifiers of both sides.
macro_rules! verify_ed25519_handshakes {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = provider().signature_verification_algorithms;
            verify_tls13_signature(message, certificate, signature, &algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }
    };
}

impl ServerCertVerifier for KeyVerifier {
    verify_ed25519_handshakes!();

    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(certificate).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for KeyVerifier {
    verify_ed25519_handshakes!();

    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(certificate).map(|()| ClientCertVerified::assertion())
    }
}
