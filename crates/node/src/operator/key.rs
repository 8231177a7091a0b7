//! The file that holds a node's, a builder's or a gateway's secret key.
//!
//! Under a password, it is an Ed25519 key in encrypted PKCS #8 (RFC 5958 and RFC 8410), as PEM, so
//! `openssl` can read it, make one, or change its password. Without a password it is 64 hex digits.
//!
//! Invariant: a key or a password is never read from a file that other users have access to.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use ed25519::pkcs8::KeypairBytes;
use larkspur_text::file;
use larkspur_text::json::Hex;
use pkcs8::der::pem::PemLabel;
use pkcs8::der::zeroize::Zeroizing;
use pkcs8::pkcs5::{pbes2, scrypt};
use pkcs8::{
    DecodePrivateKey, EncodePrivateKey, EncryptedPrivateKeyInfoRef, LineEnding, PrivateKeyInfoRef,
    SecretDocument,
};

use super::files;

/// The systemd credential that holds the password, if no file is named for it.
const PASSWORD_CREDENTIAL: &str = "key-password";
/// The cost of scrypt, as log2(N), r and p. It is OWASP's choice for 16 MiB of memory, and `openssl`
/// refuses to use twice as much.
const SCRYPT_COST: (u8, u32, u32) = (14, 8, 5);

/// Why a key could not be read or written. Each names the file that is at fault.
#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    /// The system refused to open, read or write a file.
    #[error("{}: {}", .0.display(), .1)]
    Io(PathBuf, io::Error),
    /// A file's permissions are too wide.
    #[error("other users have access to {path}; run `chmod 600 {path}`, or have root own it with mode 0440 and run as another user", path = .0.display())]
    Exposed(PathBuf),
    /// The file holds no key.
    #[error("{}: expected 64 hex digits, or an encrypted PKCS #8 key in PEM", .0.display())]
    Malformed(PathBuf),
    /// The key is encrypted, and there is no password.
    #[error(
        "{} is under a password; name the file that has it, or give the systemd credential \
         `{PASSWORD_CREDENTIAL}`", .0.display()
    )]
    Locked(PathBuf),
    /// The password does not open the key.
    #[error("{}: the password is wrong, or this is not an Ed25519 key", .0.display())]
    WrongPassword(PathBuf),
    /// The password's file has no password in it.
    #[error("{}: the first line, which is the password, is empty", .0.display())]
    EmptyPassword(PathBuf),
}

/// Reads the key at `path`. If that is encrypted, the password is the first line of
/// `password_file`, or else of the systemd credential `key-password`.
pub fn read(path: &Path, password_file: Option<&Path>) -> Result<[u8; 32], KeyError> {
    let text = file::decode(&read_private(path)?).map_err(|_| KeyError::Malformed(path.into()))?;
    let text = Zeroizing::new(file::tidy_pem(&Zeroizing::new(text)));
    if !text.contains("-----BEGIN ENCRYPTED PRIVATE KEY-----") {
        return files::parse_secret(&text).ok_or_else(|| KeyError::Malformed(path.into()));
    }
    let (_, document) =
        SecretDocument::from_pem(&text).map_err(|_| KeyError::Malformed(path.into()))?;
    let credential = Some(credentials().join(PASSWORD_CREDENTIAL)).filter(|file| file.exists());
    let password_file = password_file.or(credential.as_deref());
    let password = read_password(password_file.ok_or_else(|| KeyError::Locked(path.into()))?)?;
    let key = KeypairBytes::from_pkcs8_encrypted_der(document.as_bytes(), &*password);
    Ok(key.map_err(|_| KeyError::WrongPassword(path.into()))?.secret_key)
}

/// Writes the key `seed` to a new file that only its owner can read, under the password in
/// `password_file` if there is one. It never replaces a file.
pub fn create(path: &Path, seed: [u8; 32], password_file: Option<&Path>) -> Result<(), KeyError> {
    let text = match password_file {
        Some(file) => encrypt(seed, &read_password(file)?).expect("any seed can be encrypted"),
        None => format!("{}\n", Hex(seed)).into(),
    };
    files::create_private(path, &text).map_err(|error| KeyError::Io(path.into(), error))
}

/// A new secret key.
pub fn generate() -> [u8; 32] {
    rand::random()
}

/// The secret in a `text` that [`encrypt`] has made.
pub(super) fn decrypt(text: &str, password: &str) -> Option<[u8; 32]> {
    Some(KeypairBytes::from_pkcs8_encrypted_pem(text, password).ok()?.secret_key)
}

pub(super) fn encrypt(secret_key: [u8; 32], password: &str) -> pkcs8::Result<Zeroizing<String>> {
    let (log_n, r, p) = SCRYPT_COST;
    let cost = scrypt::Params::new(log_n, r, p).expect("the cost is within scrypt's limits");
    let (salt, iv): ([u8; 16], _) = rand::random();
    let scheme = pbes2::Parameters::generate_scrypt_aes256cbc(cost, &salt, iv)?;
    let plain = KeypairBytes { secret_key, public_key: None }.to_pkcs8_der()?;
    let encrypted =
        plain.decode_msg::<PrivateKeyInfoRef>()?.encrypt_with_params(scheme, password)?;
    Ok(encrypted.to_pem(EncryptedPrivateKeyInfoRef::PEM_LABEL, LineEnding::LF)?)
}

fn read_password(path: &Path) -> Result<Zeroizing<String>, KeyError> {
    // Its bytes are taken as they are, as `openssl` takes them: a byte order mark is part of it.
    let bytes = read_private(path)?;
    let text = str::from_utf8(&bytes)
        .map_err(|error| KeyError::Io(path.into(), io::Error::other(error)))?;
    let line = text.lines().next().filter(|line| !line.is_empty());
    Ok(line.ok_or_else(|| KeyError::EmptyPassword(path.into()))?.to_owned().into())
}

/// Reads a file, unless other users have access to it.
///
/// A file that root keeps for a service may be readable by its group, which is how Kubernetes mounts
/// a secret. systemd grants its credentials by an access list, which shows in the group's bits too.
fn read_private(path: &Path) -> Result<Zeroizing<Vec<u8>>, KeyError> {
    let failed = |error| KeyError::Io(path.into(), error);
    let mut file = File::open(path).map_err(failed)?;
    let metadata = file.metadata().map_err(failed)?;
    let is_granted_by_root = metadata.uid() == 0 && !rustix::process::geteuid().is_root();
    let is_credential = path.starts_with(credentials());
    let forbidden = match (is_credential, is_granted_by_root) {
        (true, _) => 0o007,
        (_, true) => 0o037,
        _ => 0o077,
    };
    if metadata.mode() & forbidden != 0 {
        return Err(KeyError::Exposed(path.into()));
    }
    let mut bytes = Zeroizing::new(Vec::new());
    file.read_to_end(&mut bytes).map_err(failed)?;
    Ok(bytes)
}

/// The folder of this service's credentials. A command that an operator runs beside the service, such as
/// `settlement register`, is not told of it, and takes that of `deploy/larkspur.service`.
fn credentials() -> PathBuf {
    let named = std::env::var_os("CREDENTIALS_DIRECTORY").filter(|folder| !folder.is_empty());
    named.map_or_else(|| "/run/credentials/larkspur.service".into(), PathBuf::from)
}
