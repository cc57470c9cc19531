//! `allback._native`: the Rust library as Python sees it. The package in `allback/` makes it
//! pleasant, and `allback/_native.pyi` gives its types. Neither knows anything of credit.

mod audit;
mod awaited;
mod client;
mod context;
mod digest;
mod error;
mod exit;
mod link;
mod output;
mod program;
mod settings;
mod table;
mod task;
mod view;
mod worker;
mod writer;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        audit::audit, awaited::Bell, awaited::Pending, client::Client, client::close_clients,
        context::Context, digest::Digester, digest::objects_in, program::Program,
        program::is_private_key, settings::JobOptions, table::TableRef, worker::connect,
        worker::serve, writer::PendingTable, writer::Writer,
    };

    #[pymodule_export]
    const GREETING: &str = allback_prover::python::wire::GREETING;

    /// Those that this process may use, given its affinity and its control group.
    #[pyo3::pyfunction]
    fn cores() -> std::io::Result<usize> {
        std::thread::available_parallelism().map(usize::from)
    }

    #[pyo3::pyfunction]
    fn printable(text: &str) -> String {
        allback_protocol::text::printable(text)
    }

    #[pyo3::pyfunction]
    fn indented(text: &str) -> String {
        allback_protocol::text::indented(text)
    }
}
