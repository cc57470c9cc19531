//! A network namespace for each node, all on one bridge whose filter makes the cuts.

use std::fmt::Write;

use anyhow::Result;

use super::system;

/// The address of node `i`.
pub fn host(i: usize) -> String {
    format!("10.9.0.{}", i + 1)
}

/// The file that names the namespace of node `i`.
pub fn namespace(i: usize) -> String {
    format!("/run/netns/n{i}")
}

/// Makes the namespaces of nodes `0..nodes`.
pub fn create(nodes: usize) -> Result<()> {
    let mac = |i: usize| format!("02:00:00:00:00:{:02x}", i + 1);
    let mut outside = String::from("link add name hub up type bridge\n");
    for i in 0..nodes {
        writeln!(outside, "netns add n{i}")?;
        writeln!(
            outside,
            "link add name v{i} type veth peer name eth0 address {} netns n{i}",
            mac(i)
        )?;
        writeln!(outside, "link set dev v{i} master hub up")?;
    }
    system("ip -batch -", &outside)?;
    for i in 0..nodes {
        let mut inside = String::from("link set dev lo up\nlink set dev eth0 up\n");
        writeln!(inside, "address add {}/24 dev eth0", host(i))?;
        // The kernel has one small table for learned neighbours, which many scenarios would fill.
        for j in (0..nodes).filter(|&j| j != i) {
            writeln!(inside, "neighbour add {} lladdr {} dev eth0 nud permanent", host(j), mac(j))?;
        }
        system(&format!("nsenter --net={} ip -batch -", namespace(i)), &inside)?;
    }
    let chain =
        |name| format!("add chain bridge rig {name} {{ type filter hook forward priority 0; }}");
    nft(&format!("add table bridge rig\n{}\n{}", chain("cuts"), chain("weather")))
}

/// The bridge's port that leads to the address with this last byte.
pub fn port_of_host(last_byte: u8) -> String {
    format!("v{}", last_byte.wrapping_sub(1))
}

/// Starts or stops dropping every datagram. [`heal`] leaves this alone.
pub fn drop_datagrams(on: bool) -> Result<()> {
    let rule = "add rule bridge rig weather ip protocol udp drop";
    nft(if on { rule } else { "flush chain bridge rig weather" })
}

/// Silently drops what each of `from` sends to each of `to`, for every pair of lists.
pub fn cut(ways: &[(&[usize], &[usize])]) -> Result<()> {
    cut_after("", ways)
}

/// Puts these cuts in the place of all others, in one step.
pub fn cut_only(ways: &[(&[usize], &[usize])]) -> Result<()> {
    cut_after("flush chain bridge rig cuts\n", ways)
}

fn cut_after(script: &str, ways: &[(&[usize], &[usize])]) -> Result<()> {
    let set = |nodes: &[usize]| nodes.iter().map(|&i| host(i)).collect::<Vec<_>>().join(", ");
    let rule = |(from, to): &(&[usize], &[usize])| {
        format!(
            "add rule bridge rig cuts ip saddr {{ {} }} ip daddr {{ {} }} drop\n",
            set(from),
            set(to)
        )
    };
    nft(&format!("{script}{}", ways.iter().map(rule).collect::<String>()))?;
    crate::record::strike()
}

/// Takes node `i` off the network for good.
pub fn unplug(i: usize) -> Result<()> {
    system(&format!("ip link set dev v{i} nomaster"), "")
}

/// Drops this share of all packets, at random.
pub fn lose(percent: u8) -> Result<()> {
    nft(&format!("add rule bridge rig cuts numgen random mod 100 < {percent} drop"))
}

/// Limits what each of these nodes sends, from now on. [`heal`] leaves this alone.
pub fn narrow(nodes: &[usize], mbit: u32) -> Result<()> {
    let tc = format!("tc qdisc replace dev eth0 root tbf rate {mbit}mbit burst 256k latency 20ms");
    nodes.iter().try_for_each(|&i| system(&format!("nsenter --net={} {tc}", namespace(i)), ""))?;
    crate::record::strike()
}

/// From now on, all that `from` send to `to` shares one link. Each sender can have only one such.
pub fn bottleneck(from: &[usize], to: &[usize], mbit: u32) -> Result<()> {
    let link = format!("neck{}", from[0]);
    system(&format!("ip link add name {link} up type ifb"), "")?;
    let mut tc = format!("qdisc add dev {link} root tbf rate {mbit}mbit burst 256k latency 20ms\n");
    for i in from {
        writeln!(tc, "qdisc add dev v{i} ingress")?;
        for host in to.iter().map(|&j| host(j)) {
            let filter = format!("parent ffff: protocol ip prio 1 u32 match ip dst {host}");
            writeln!(tc, "filter add dev v{i} {filter} action mirred egress redirect dev {link}")?;
        }
    }
    system("tc -batch -", &tc)?;
    crate::record::strike()
}

/// Ends every cut and loss.
pub fn heal() -> Result<()> {
    nft("flush chain bridge rig cuts")
}

fn nft(script: &str) -> Result<()> {
    system("nft -f -", &format!("{script}\n"))
}
