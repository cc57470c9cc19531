//! Tells the bank what the slots do, and sends what is recorded for a trace.

use allback_protocol::activity::Report;
use allback_protocol::trace::INTERVAL;

use super::Identity;

impl Identity {
    /// A real worker averages several looks, and its threads say what they wait for.
    pub(super) async fn report_regularly(self) {
        self.until(|state| state.id).await;
        loop {
            self.sleep(INTERVAL).await;
            let (state, now) = (&mut *self.state(), self.now());
            let slots = Some(state.worker.glance(|_| None));
            state.worker.bank_link().send_report(Report { slots, ..Report::default() }, now);
            state.worker.send_recordings(Vec::new(), now);
            state.wants_driver = true;
        }
    }
}
