//! What can go wrong at a place.

use std::error::Error;
use std::fmt::Display;
use std::io;
use std::time::Duration;

/// Why a job's copy cannot be written or read. Only after [`PlaceError::Failed`] can it help to try again.
#[derive(Debug, thiserror::Error)]
pub enum PlaceError {
    /// The address, or a setting for it, cannot work.
    #[error("{0}")]
    BadAddress(String),
    /// The file system or the server gave an error.
    #[error("cannot use {path}: {cause}")]
    Failed {
        /// The place, or an object in it.
        path: String,
        /// What was said, without any secret.
        cause: String,
    },
    /// No copy was ever completed there.
    #[error("{0} holds no whole copy of a job: there is nothing in its `manifests`")]
    Empty(String),
    /// A part of the copy is missing, or is not what was written.
    #[error("the copy is damaged: {path} {fault}")]
    Damaged {
        /// The object or manifest.
        path: String,
        /// What is wrong with it.
        fault: &'static str,
    },
    /// A place is for one job, since a new copy replaces the one before.
    #[error("{0} belongs to another job: use a place of its own for each job")]
    OtherJob(String),
    /// A later release has written it.
    #[error("{path} has format {format}, which only a later release of allback can read")]
    TooNew {
        /// The manifest.
        path: String,
        /// Its format.
        format: u32,
    },
}

impl PlaceError {
    /// Has the whole chain of causes, since often only the last says what is wrong.
    pub(crate) fn failed(path: impl Display, error: impl Error) -> PlaceError {
        let mut cause = without_secrets(&error);
        for deeper in std::iter::successors(error.source(), |&it| it.source()).map(without_secrets)
        {
            // Some errors show their cause themselves.
            if !cause.contains(&deeper) {
                cause = format!("{cause}: {deeper}");
            }
        }
        PlaceError::Failed { path: path.to_string(), cause }
    }
}

/// Keeps only the code of an S3 server's answer. The rest may repeat the request, with its session token.
fn without_secrets(error: &dyn Error) -> String {
    let mut text = error.to_string();
    if let Some(start) = text.find("<?xml").or(text.find("<Error")) {
        let answer = text.split_off(start);
        text.extend(answer.split_once("<Code>").and_then(|(_, rest)| rest.split('<').next()));
    }
    text
}

pub(crate) fn silence(patience: Duration) -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, format!("no answer within {} s", patience.as_secs()))
}

#[test]
fn an_answer_that_repeats_the_request_is_cut_down_to_its_code() {
    let answer = "403 Forbidden: <?xml version=\"1.0\"?>\n<Error><Code>SignatureDoesNotMatch</Code>\
                  <CanonicalRequest>x-amz-security-token:hush</CanonicalRequest></Error>";
    let text = PlaceError::failed("s3://b", io::Error::other(answer)).to_string();
    assert_eq!(text, "cannot use s3://b: 403 Forbidden: SignatureDoesNotMatch");
}
