//! The HTTP side. Every route is a GET, and none reaches the cluster.

use std::collections::VecDeque;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::{io, thread};

use axum::extract::{ConnectInfo, Request, State};
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::serve::ListenerExt;
use axum::{Extension, Json, Router};
use parking_lot::Mutex;

use crate::access::Access;
use crate::history::History;
use crate::peer::Ends;
use crate::{metrics, unix_ms, view};

type Shared = Arc<Mutex<History>>;

/// Serves on a thread of its own, and returns the address.
pub(crate) fn start(
    listener: TcpListener,
    access: Arc<Access>,
    history: Shared,
) -> io::Result<SocketAddr> {
    let address = listener.local_addr()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    listener.set_nonblocking(true)?;
    let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
    let mut latest = VecDeque::new();
    let listener = listener.tap_io(move |stream| make_room(&mut latest, stream));
    let routes = routes(access, history).layer(Extension(address));
    let serve = axum::serve(listener, routes.into_make_service_with_connect_info::<SocketAddr>());
    thread::Builder::new()
        .name("http".into())
        .spawn(move || runtime.block_on(serve.into_future()))?;
    Ok(address)
}

/// Each takes two descriptors, of the 1,024 that a process often has.
const MAX_CONNECTIONS: usize = 128;

/// Ends the oldest connection for a new one. Or else idle ones, which need no password, could take
/// every descriptor.
fn make_room(latest: &mut VecDeque<TcpStream>, new: &impl AsFd) {
    latest.extend(new.as_fd().try_clone_to_owned().map(TcpStream::from));
    if latest.len() > MAX_CONNECTIONS
        && let Some(oldest) = latest.pop_front()
    {
        _ = oldest.shutdown(Shutdown::Both);
    }
}

/// The browser loads nothing from elsewhere, and runs no script that a job's name may contain.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

fn routes(access: Arc<Access>, history: Shared) -> Router {
    let file = |kind: &'static str, text: &'static str| get(([(CONTENT_TYPE, kind)], text));
    let script = |text| file("text/javascript; charset=utf-8", text);
    Router::new()
        .route("/", file("text/html; charset=utf-8", include_str!("../page/index.html")))
        .route("/page.css", file("text/css", include_str!("../page/page.css")))
        .route("/icon.svg", file("image/svg+xml", include_str!("../page/icon.svg")))
        .route("/page.js", script(include_str!("../page/page.js")))
        .route("/chart.js", script(include_str!("../page/chart.js")))
        .route("/format.js", script(include_str!("../page/format.js")))
        .route("/view.json", get(view))
        .route("/metrics", get(metrics))
        .layer(middleware::from_fn_with_state(access, guard))
        .with_state(history)
}

async fn guard(
    State(access): State<Arc<Access>>,
    Extension(own): Extension<SocketAddr>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    request: Request,
    next: Next,
) -> Response {
    if let Some(refusal) = access.refusal(request.headers(), Ends { own, peer }) {
        return refusal;
    }
    let headers = [(CONTENT_SECURITY_POLICY, POLICY), (CACHE_CONTROL, "no-store")];
    (headers, next.run(request).await).into_response()
}

async fn view(State(history): State<Shared>) -> impl IntoResponse {
    Json(view::of(&history.lock(), unix_ms()))
}

async fn metrics(State(history): State<Shared>) -> impl IntoResponse {
    let latest = history.lock().latest.clone();
    ([(CONTENT_TYPE, OPEN_METRICS)], metrics::text(latest))
}
