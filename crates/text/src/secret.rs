//! Keeping the passwords in URLs out of messages and logs.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A URL that may have an API key as its password. It has no `Display`, and its `Debug` leaves that out.
#[derive(Clone, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SecretUrl(String);

impl SecretUrl {
    /// The whole URL, for the client that calls it.
    pub fn expose(&self) -> &str {
        &self.0
    }
}

impl From<String> for SecretUrl {
    fn from(url: String) -> Self {
        Self(url)
    }
}

impl fmt::Debug for SecretUrl {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.0.rsplit('@').next().unwrap_or_default())
    }
}

/// `text` without the user and the password of any URL in it, for a message that a library has made.
pub fn hide_passwords(text: &str) -> String {
    let hide = |word: &str| {
        let (scheme, rest) = word.split_once("://")?;
        Some(format!("{scheme}://{}", rest.rsplit_once('@')?.1))
    };
    let words = text.split_inclusive(char::is_whitespace);
    words.map(|word| hide(word).unwrap_or_else(|| word.into())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn passwords_are_left_out() {
        let text = "PUT http://a:b@c/d@e:1/x failed (https://f:g@h), ask me@i or http://j";
        let hidden = "PUT http://e:1/x failed (https://h), ask me@i or http://j";
        assert_eq!(hide_passwords(text), hidden);
        assert_eq!(format!("{:?}", SecretUrl("me:key@host:1".into())), "host:1");
    }
}
