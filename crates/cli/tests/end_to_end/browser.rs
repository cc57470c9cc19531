//! A headless Chromium, driven through `chromedriver`.

use std::os::unix::process::CommandExt;
use std::process::Command;

use fantoccini::{Client, ClientBuilder, Locator};
use hyper_util::client::legacy::connect::HttpConnector;
use serde_json::{Value, json};
use tokio::runtime::{Builder, Runtime};

use crate::harness::*;

pub struct Browser {
    client: Client,
    runtime: Runtime,
    _driver: Driver,
}

impl Browser {
    pub fn open(turn: &Turn, url: &str) -> Browser {
        // The driver listens on 127.0.0.1, so the port must be free there.
        let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let mut driver = Command::new("chromedriver");
        driver.arg(format!("--port={}", address.port())).env("TMPDIR", turn.path(""));
        let _driver = Driver(Process::start(driver.process_group(0)));
        eventually("chromedriver listens", || std::net::TcpStream::connect(address).is_ok());

        let mut flags = vec!["--headless", "--window-size=1400,1000", "--disable-gpu"];
        flags.extend(["--disable-component-update", "--disable-dev-shm-usage"]);
        // SAFETY: geteuid touches no memory.
        flags.extend((unsafe { libc::geteuid() } == 0).then_some("--no-sandbox"));
        let options = [("goog:chromeOptions".into(), json!({ "args": flags }))];
        let mut builder = ClientBuilder::new(HttpConnector::new());
        builder.capabilities(options.into_iter().collect());
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let client = runtime.block_on(builder.connect(&format!("http://{address}"))).unwrap();
        runtime.block_on(client.goto(url)).unwrap();
        Browser { client, runtime, _driver }
    }

    /// The value of a JavaScript expression, in which `all(selector)` lists elements.
    pub fn eval(&self, expression: &str) -> Value {
        let script =
            format!("const all = (s) => [...document.querySelectorAll(s)]; return {expression}");
        self.runtime.block_on(self.client.execute(&script, Vec::new())).unwrap()
    }

    /// What a reader sees in the elements that match.
    pub fn text(&self, selector: &str) -> String {
        let text = self.eval(&format!("all({selector:?}).map((e) => e.innerText).join('\\n')"));
        text.as_str().unwrap().into()
    }

    #[track_caller]
    pub fn expect(&self, selector: &str, words: &str) {
        within(60, &format!("{selector} says {words}"), || self.text(selector).contains(words));
    }

    /// Moves the pointer there and clicks. The page may be redrawn meanwhile, so it tries again.
    #[track_caller]
    pub fn click(&self, selector: &str) {
        let click = async || self.client.find(Locator::Css(selector)).await?.click().await;
        within(60, &format!("{selector} is clicked"), || self.runtime.block_on(click()).is_ok());
    }
}

/// Takes the browser's processes with it.
struct Driver(Process);

impl Drop for Driver {
    fn drop(&mut self) {
        // SAFETY: killpg touches no memory.
        unsafe { libc::killpg(self.0.pid() as i32, libc::SIGKILL) };
    }
}
