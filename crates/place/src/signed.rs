//! Requests to S3 that a client has signed for a worker, which so needs no key.
//!
//! A worker runs other clients' tasks, and those can read whatever has once been in its memory.

use std::collections::BTreeMap;
use std::fmt;

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use object_store::signer::{Method, Url};
use serde::{Deserialize, Serialize};

/// The signed address for each method and path.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SignedRequests(BTreeMap<(String, String), String>);

/// Sends each request to its signed address. The server refuses one that has none.
#[derive(Debug)]
struct Sender {
    signed: SignedRequests,
    client: HttpClient,
}

impl SignedRequests {
    pub fn add(&mut self, method: &Method, url: Url) {
        self.0.insert((method.to_string(), url.path().into()), url.into());
    }
}

impl fmt::Debug for SignedRequests {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} signed requests", self.0.len())
    }
}

impl HttpConnector for SignedRequests {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(Sender { signed: self.clone(), client }))
    }
}

#[async_trait]
impl HttpService for Sender {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let key = (request.method().to_string(), request.uri().path().to_owned());
        if let Some(address) = self.signed.0.get(&key).and_then(|it| it.parse().ok()) {
            *request.uri_mut() = address;
        }
        self.client.execute(request).await
    }
}
