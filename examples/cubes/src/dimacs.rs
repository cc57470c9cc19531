//! Reads DIMACS files, and holds them to their headers.
//!
//! A file that is cut short, or lacks a clause's 0, is still a formula, but one with another answer.
//! Only the header's count of clauses shows it.

use std::io::Read;

use anyhow::{Context, Result, ensure};
use flussab_cnf::cnf::{Config, Parser};
use liblzma::read::XzDecoder;
use liblzma::stream::{CONCATENATED, Stream};

use crate::formula::{Formula, Literal};

/// How a file of xz begins, and one of lzma.
const XZ_STARTS: [&[u8]; 2] = [b"\xfd7zXZ", b"\x5d\0\0"];

/// The file may be compressed with gzip, bzip2, xz, lzma or zstd.
pub fn read(file: impl Read) -> Result<Formula> {
    let bytes = unpack(file)?;
    let text = one_clause_a_line(&encoding_rs::UTF_8.decode(&bytes).0);
    drop(bytes);

    let mut parser = Parser::<Literal>::from_read(text.as_bytes(), Config::default())?;
    let header = parser.header().context("it does not begin with a line `p cnf`")?;
    let promise = format!("its header says `p cnf {} {}`", header.var_count, header.clause_count);
    let (mut formula, mut clauses) = (Formula::default(), 0);
    while let Some(clause) =
        parser.next_clause().with_context(|| format!("{promise}, but after {clauses} clauses"))?
    {
        formula.add(clause.iter().copied());
        clauses += 1;
    }
    // The parser takes a count of 0 to mean any number.
    ensure!(clauses == header.clause_count, "{promise}, but it has {clauses} clauses");
    Ok(formula)
}

fn unpack(mut file: impl Read) -> Result<Vec<u8>> {
    let (mut packed, mut bytes) = (Vec::new(), Vec::new());
    file.read_to_end(&mut packed)?;
    // niffler reads only the first stream of xz, and knows no lzma.
    let mut reader = if XZ_STARTS.iter().any(|start| packed.starts_with(start)) {
        let streams = Stream::new_auto_decoder(u64::MAX, CONCATENATED)?;
        Box::new(XzDecoder::new_stream(&packed[..], streams))
    } else {
        niffler::get_reader(Box::new(&packed[..]))?.0
    };
    reader.read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// The parser wants each clause to end its line, and does not know the `%` that ends SATLIB's files.
fn one_clause_a_line(text: &str) -> String {
    let mut lines = String::with_capacity(text.len());
    let all = text.lines().flat_map(|line| line.split('\r')).map(str::trim);
    for line in all.take_while(|line| !line.starts_with('%')) {
        let mut gap = "";
        for word in line.split_whitespace().filter(|_| !line.starts_with('c')) {
            lines.extend([gap, word]);
            gap = if word == "0" && !line.starts_with('p') { "\n" } else { " " };
        }
        lines.push('\n');
    }
    lines
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use liblzma::read::XzEncoder;
    use liblzma::stream::LzmaOptions;
    use niffler::{Format, Level};

    use super::*;

    const CLEAN: &str = "p cnf 3 3\n1 -2 3 0\n-1 0\n0\n";

    fn compressed(format: Format) -> Vec<u8> {
        let mut bytes = Vec::new();
        let mut writer = niffler::get_writer(Box::new(&mut bytes), format, Level::One).unwrap();
        writer.write_all(CLEAN.as_bytes()).unwrap();
        drop(writer);
        bytes
    }

    fn as_lzma() -> Vec<u8> {
        let stream = Stream::new_lzma_encoder(&LzmaOptions::new_preset(6).unwrap()).unwrap();
        let mut bytes = Vec::new();
        XzEncoder::new_stream(CLEAN.as_bytes(), stream).read_to_end(&mut bytes).unwrap();
        bytes
    }

    #[test]
    fn a_formula_is_the_same_however_it_was_saved() {
        let marked = format!("\u{feff}{CLEAN}");
        for file in [
            b"c h\xe9\np  cnf 3 3\n1\t-2\n 3 0 -1 0\n\nc\n0\n%\n0\n".to_vec(),
            CLEAN.replace('\n', "\r\n").into(),
            CLEAN.replace('\n', "\r").into(),
            CLEAN.trim_end().into(),
            marked.encode_utf16().flat_map(u16::to_le_bytes).collect(),
            marked.into(),
            compressed(Format::Gzip),
            compressed(Format::Lzma),
            compressed(Format::Bzip),
            compressed(Format::Zstd),
            [&CLEAN[..12], &CLEAN[12..]]
                .map(|it| liblzma::encode_all(it.as_bytes(), 1).unwrap())
                .concat(),
            as_lzma(),
        ] {
            assert_eq!(read(&file[..]).unwrap().to_string(), CLEAN, "{file:?}");
        }
    }

    #[test]
    fn a_file_that_is_cut_short_anywhere_is_refused() {
        for file in [CLEAN.trim_end().into(), compressed(Format::Gzip), compressed(Format::Lzma)] {
            for len in 0..file.len() {
                assert!(read(&file[..len]).is_err(), "{len} bytes of {file:?}");
            }
        }
    }

    #[test]
    fn a_file_that_is_not_as_its_header_says_is_refused_with_the_cause() {
        for (text, cause) in [
            ("p cnf 2 4\n1 2\n1 -2\n-1 2 0\n-1 -2 0\n", "`p cnf 2 4`, but after 2 clauses"),
            ("p cnf 2 1\n1 2 0\n0\n", "after 1 clauses: 3:1"),
            ("p cnf 2 0\n1 2 0\n", "it has 1 clauses"),
            ("p cnf 2 1\n1 3 0\n", "2:3"),
            ("p cnf 1 1\nx 0", "2:1"),
            ("p cnf 0 1\n-2147483648 0", "2:1"),
            ("1 2 3 0\n", "`p cnf`"),
        ] {
            let error = format!("{:#}", read(text.as_bytes()).err().expect(text));
            assert!(error.contains(cause), "{error}");
        }
    }
}
