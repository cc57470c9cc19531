//! Who may read: anyone with the password or, without one, users of this machine.

use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::{fs, io};

use axum::http::header::{AUTHORIZATION, HOST, WWW_AUTHENTICATE};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use subtle::ConstantTimeEq;

use crate::Error;
use crate::peer::Ends;

pub(crate) enum Access {
    Loopback { is_private: AtomicBool },
    Password(String),
}

impl Access {
    pub fn new(address: SocketAddr, password_file: Option<&Path>) -> Result<Access, Error> {
        match password_file {
            Some(path) => read_password(path)
                .map(Access::Password)
                .map_err(|error| Error::Password(path.into(), error)),
            None if address.ip().is_loopback() => Ok(Access::Loopback { is_private: false.into() }),
            None => Err(Error::NeedsPassword(address)),
        }
    }

    /// Without a password, lets only this process's user and root read from now on.
    pub fn keep_private(&self) {
        if let Access::Loopback { is_private } = self {
            is_private.store(true, SeqCst);
        }
    }

    /// The answer to a request that may not read.
    pub fn refusal(&self, headers: &HeaderMap, ends: Ends) -> Option<Response> {
        let forbid = |why| Some((StatusCode::FORBIDDEN, why).into_response());
        let is_owner = |user| [0, rustix::process::geteuid().as_raw()].contains(&user);
        match self {
            Access::Loopback { .. } if !names_loopback(headers) => {
                forbid("Without a password, this page answers only as localhost.\n")
            }
            Access::Loopback { is_private }
                if is_private.load(SeqCst) && !ends.peers_user().is_some_and(is_owner) =>
            {
                forbid("Without --http-password-file, this page answers only its own user.\n")
            }
            Access::Loopback { .. } => None,
            Access::Password(password) if gives_password(headers, password) == Some(true) => None,
            Access::Password(_) => {
                let challenge = [(WWW_AUTHENTICATE, r#"Basic realm="allback", charset="UTF-8""#)];
                Some((StatusCode::UNAUTHORIZED, challenge).into_response())
            }
        }
    }
}

fn read_password(path: &Path) -> io::Result<String> {
    let text = allback_protocol::text::of_file(&fs::read(path)?);
    match text.ok_or_else(|| io::Error::other("the file is no text"))?.trim() {
        "" => Err(io::Error::other("the file is empty")),
        password => Ok(password.into()),
    }
}

/// A foreign site can point its own name at 127.0.0.1, and have a visitor's browser read for it.
fn names_loopback(headers: &HeaderMap) -> bool {
    let authority = headers.get(HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    authority.is_some_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    })
}

/// HTTP's basic scheme, which browsers and Prometheus both speak. Any user name will do.
fn gives_password(headers: &HeaderMap, password: &str) -> Option<bool> {
    let encoded = headers.get(AUTHORIZATION)?.as_bytes().strip_prefix(b"Basic ")?;
    let decoded = String::from_utf8(BASE64_STANDARD.decode(encoded).ok()?).ok()?;
    Some(decoded.split_once(':')?.1.as_bytes().ct_eq(password.as_bytes()).into())
}
