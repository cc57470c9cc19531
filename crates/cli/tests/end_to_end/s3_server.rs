//! A real S3 server on loopback.

use std::path::PathBuf;
use std::process::{Command, Stdio};

use crate::harness::*;

pub const SECRET: &str = "the-secret-of-these-tests";

/// MinIO, with one bucket called `jobs`.
pub struct S3Server {
    pub process: Process,
    /// Where that bucket's files are.
    pub bucket: PathBuf,
    url: String,
}

impl S3Server {
    /// Whether this test is skipped, since there is no server and no way to install one.
    pub fn is_missing() -> bool {
        let is_missing = program().is_empty();
        if is_missing {
            skip("minio, micromamba or conda");
        }
        is_missing
    }

    pub fn start(turn: &Turn) -> S3Server {
        let (address, data) = (free_address(), turn.path("s3"));
        let mut minio = Command::new(program());
        minio.args(["server", "--quiet", "--address", &address]).arg(&data).stdin(Stdio::null());
        minio.env_clear().env("HOME", turn.path("s3-home")).envs([
            ("MINIO_ROOT_USER", "tester"),
            ("MINIO_ROOT_PASSWORD", SECRET),
            ("MINIO_BROWSER", "off"),
            // Or else it would ask its makers for a newer release.
            ("MINIO_UPDATE", "off"),
        ]);
        let (process, url) = (Process::start(&mut minio), format!("http://{address}"));
        let mut server = S3Server { process, bucket: data.join("jobs"), url };
        eventually("the S3 server makes a bucket", || {
            assert!(server.process.is_running(), "the S3 server has ended");
            server.put("", "")
        });
        server
    }

    /// Has `command` use this server, and no setting of the developer's shell.
    pub fn point<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        for (name, _) in std::env::vars().filter(|(name, _)| name.starts_with("AWS_")) {
            command.env_remove(name);
        }
        command.env("AWS_ENDPOINT_URL", &self.url);
        command.env("AWS_ACCESS_KEY_ID", "tester").env("AWS_SECRET_ACCESS_KEY", SECRET)
    }

    /// Writes an object, and says whether that worked. The empty key stands for the bucket.
    pub fn put(&self, key: &str, text: &str) -> bool {
        let mut curl = Command::new("curl");
        curl.args(["--fail", "--noproxy", "*", "--request", "PUT", "--data-raw", text]);
        curl.args(["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", &format!("tester:{SECRET}")]);
        curl.args(["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]);
        run(curl.arg(format!("{}/jobs/{key}", self.url))).code == Some(0)
    }
}

fn program() -> String {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/s3-server.sh");
    let found = run(&mut Command::new(script));
    assert_eq!(found.code, Some(0), "{found:#?}");
    found.stdout.trim().into()
}
