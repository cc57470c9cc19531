//! The promises of scopes, and of tables that hold references or a clean-up task.

use allback_protocol::scope::Continuation;
use allback_protocol::{BankId, JobId, TableId, WorkerId, codec};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Checker, Hold};
use crate::TaskNo;
use crate::program::ResultName;

#[derive(Default)]
pub(super) struct Contents {
    /// What each open table contains. The holds last until it is freed.
    references: FxHashMap<TableId, Vec<(TableId, Hold)>>,
    /// Those of them whose homes may not know that, since their puts have not waited.
    unfilled: FxHashSet<TableId>,
    objects: Vec<Object>,
}

#[derive(Default)]
struct Object {
    /// Known once the bank has answered.
    table: Option<TableId>,
    is_cleaned: bool,
    /// How many write-offs were complete before it was put.
    write_offs_before: usize,
}

impl Checker {
    /// A task is about to run, with this from its scope.
    pub fn continued(&mut self, job: JobId, then: TaskNo, continuation: Option<&Continuation>) {
        if !self.is_strict() {
            return;
        }
        let is_continuation = self.program.is_continuation(then);
        assert!(is_continuation == continuation.is_some(), "scope: task {then} is mistaken");
        let Some(&Continuation { ref results, closing, .. }) = continuation else { return };
        let was_cancelled = closing.was_cancelled;
        self.report.scopes += 1;
        self.report.cancelled_scopes += u64::from(was_cancelled);
        let members = self.program.members(then);
        let name = |payload| codec::decode(payload).expect("scope: a result is damaged");
        let mut got: Vec<ResultName> = results.iter().map(|result| name(result.payload)).collect();

        // A nested scope's continuation is a member, and is held to the same when it runs.
        let cancelling = members.iter().copied().filter(|&task| self.program.cancels(task));
        let mut cancelling = cancelling.peekable();
        assert!(
            was_cancelled == cancelling.peek().is_some(),
            "scope: {then} was told {was_cancelled}"
        );
        let is_in = |task| {
            self.has_completed(job, task) && self.program.results(task).all(|it| got.contains(&it))
        };
        let is_due =
            if was_cancelled { cancelling.any(is_in) } else { members.iter().copied().all(is_in) };
        assert!(is_due, "scope: continuation {then} of job {job} ran early, with {got:?}");

        let mut possible: Vec<_> =
            members.iter().flat_map(|&task| self.program.results(task)).collect();
        possible.retain(|result| got.contains(result));
        possible.sort_unstable();
        got.sort_unstable();
        assert!(
            got == possible,
            "scope: continuation {then} got a foreign or double result in {got:?}"
        );
    }

    /// The bank has opened `table`, which contains `references`.
    pub fn contains(&mut self, table: TableId, references: &[TableId]) {
        self.hold_contents(table, references, None);
    }

    /// A put of `table` has returned at once. If its `putter` goes before its home knows of the `references`, they need last only
    /// while a live node holds it, and not until its id is closed.
    pub fn is_to_contain(
        &mut self,
        table: TableId,
        references: &[TableId],
        putter: Option<WorkerId>,
    ) {
        self.report.nested_tables += 1;
        if self.hold_contents(table, references, putter) {
            self.contents.unfilled.insert(table);
        }
    }

    /// Its home must know what is in `table` by now.
    pub fn began_save(&mut self, table: TableId) {
        if self.contents.unfilled.remove(&table) {
            self.contains(table, &self.put_in(table));
        }
    }

    fn hold_contents(
        &mut self,
        table: TableId,
        references: &[TableId],
        holder: Option<WorkerId>,
    ) -> bool {
        // The worker may have been fenced before it heard.
        let is_open = !self.freed.contains(&table) && !self.is_lost(table.home());
        if is_open {
            // A home keeps only what it was told of. What is in an unfilled table rests on the nodes that hold that.
            let hold = |&inner: &TableId| match holder {
                Some(_) => (inner, self.hold(holder, inner)),
                None => (inner, self.hold_with(None, inner, vec![inner])),
            };
            let held = references.iter().map(hold).collect();
            self.contents.references.insert(table, held);
        }
        is_open
    }

    /// `table`, and all in it that no home may be keeping for its sake.
    pub(super) fn with_unfilled_contents(&self, table: TableId) -> Vec<TableId> {
        let (mut all, mut seen) = (vec![table], FxHashSet::from_iter([table]));
        // A table whose save has begun may still lie around one that is unfilled.
        let mut outers = if self.contents.unfilled.is_empty() { Vec::new() } else { vec![table] };
        while let Some(outer) = outers.pop() {
            for inner in self.put_in(outer) {
                if self.contents.unfilled.contains(&outer) && !all.contains(&inner) {
                    all.push(inner);
                }
                outers.extend(seen.insert(inner).then_some(inner));
            }
        }
        all
    }

    pub fn is_nested(&self, table: TableId) -> bool {
        !self.put_in(table).is_empty()
    }

    fn put_in(&self, table: TableId) -> Vec<TableId> {
        let opened = self.contents.references.get(&table).into_iter().flatten();
        opened.map(|&(inner, _)| inner).collect()
    }

    pub fn took_references(&mut self, table: TableId, got: &[TableId]) {
        self.report.references += got.len() as u64;
        let is_same =
            self.put_in(table) == got || self.freed.contains(&table) || self.is_lost(table.home());
        self.demand(is_same, format_args!("P3: table {table} never contained {got:?}"));
    }

    /// Numbers an object that is about to be put.
    pub fn new_object(&mut self) -> usize {
        let write_offs_before = self.write_offs();
        self.contents.objects.push(Object { write_offs_before, ..Object::default() });
        self.contents.objects.len() - 1
    }

    pub fn stands_for(&mut self, table: TableId, object: usize) {
        self.contents.objects[object].table = Some(table);
        self.check_cleanup(object);
    }

    pub fn cleaned(&mut self, object: usize) {
        let Some(record) = self.contents.objects.get_mut(object) else { return };
        self.report.cleanups += u64::from(!std::mem::replace(&mut record.is_cleaned, true));
        self.check_cleanup(object);
    }

    /// Checks, once nothing is left in the cluster, that no object is left outside it.
    pub fn check_objects(&self) {
        let left = self.contents.objects.iter().filter(|object| !object.is_cleaned);
        // A clean-up may have waited at any bank that was still there when its object was put.
        let left = left.filter(|object| self.losses() == object.write_offs_before);
        let left = left.filter_map(|object| object.table);
        let left: Vec<_> = left.filter(|table| !self.is_lost(table.home())).collect();
        self.demand(left.is_empty(), format_args!("object: {left:?} were never cleaned up"));
    }

    pub(super) fn release_contents(&mut self, table: TableId) {
        self.contents.references.remove(&table);
        self.contents.unfilled.remove(&table);
    }

    /// Nobody can take references out of a lost bank's tables any more.
    pub(super) fn release_contents_at(&mut self, home: BankId) {
        self.contents.references.retain(|table, _| table.home() != home);
    }

    fn check_cleanup(&self, object: usize) {
        if let Object { table: Some(table), is_cleaned: true, .. } = self.contents.objects[object] {
            let why = format_args!("object: table {table} was cleaned up before it was freed");
            self.demand(self.freed.contains(&table), why);
        }
    }
}
