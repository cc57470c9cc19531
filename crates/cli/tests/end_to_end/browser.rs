//! A headless Chromium, driven through `chromedriver`.

use std::os::unix::process::CommandExt;
use std::process::Command;

use serde_json::{Value, json};

use crate::harness::*;

/// The key under which WebDriver names an element.
const ELEMENT: &str = "element-6066-11e4-a52e-4f735466cecf";

pub struct Browser {
    /// The address under which the driver takes this browser's commands.
    session: String,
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
        let wanted = json!({ "alwaysMatch": { "goog:chromeOptions": { "args": flags } } });
        let sessions = format!("http://{address}/session");
        let opened = post(&sessions, json!({ "capabilities": wanted })).unwrap();
        let session = format!("{sessions}/{}", opened["sessionId"].as_str().unwrap());
        post(&format!("{session}/url"), json!({ "url": url })).unwrap();
        Browser { session, _driver }
    }

    /// The value of a JavaScript expression, in which `all(selector)` lists elements.
    pub fn eval(&self, expression: &str) -> Value {
        let script =
            format!("const all = (s) => [...document.querySelectorAll(s)]; return {expression}");
        self.command("execute/sync", json!({ "script": script, "args": [] })).unwrap()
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
        let click = || {
            let found =
                self.command("element", json!({ "using": "css selector", "value": selector }))?;
            self.command(&format!("element/{}/click", found[ELEMENT].as_str().unwrap()), json!({}))
        };
        within(60, &format!("{selector} is clicked"), || click().is_ok());
    }

    fn command(&self, path: &str, body: Value) -> Result<Value, Value> {
        post(&format!("{}/{path}", self.session), body)
    }
}

/// Sends one WebDriver command, and gives the value of its answer or of its refusal.
fn post(url: &str, body: Value) -> Result<Value, Value> {
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--show-error", "--noproxy", "*", "--write-out", "\n%{http_code}"]);
    curl.args(["--header", "Content-Type: application/json", "--data-raw", &body.to_string(), url]);
    let output = curl.output().unwrap();
    if !output.status.success() {
        return Err(String::from_utf8_lossy(&output.stderr).into());
    }
    let (answer, code) = str::from_utf8(&output.stdout).unwrap().rsplit_once('\n').unwrap();
    let value = serde_json::from_str::<Value>(answer).unwrap()["value"].take();
    if code == "200" { Ok(value) } else { Err(value) }
}

/// Takes the browser's processes with it.
struct Driver(Process);

impl Drop for Driver {
    fn drop(&mut self) {
        // SAFETY: killpg touches no memory.
        unsafe { libc::killpg(self.0.pid() as i32, libc::SIGKILL) };
    }
}
