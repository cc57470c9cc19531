//! This machine.

/// This machine's name, which is also a node's failure domain unless it is given another.
pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}
