//! Table references, and the only way for one to leave its node.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt;

use allback_protocol::TableId;
use allback_protocol::nesting::Extent;
use allback_worker::{Handle, Handles, LEAST_EARLY_BYTES};
use rustc_hash::FxHashMap;
use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

/// A reference to a table: immutable bytes, saved in the cluster.
///
/// It is cloned and dropped like an `Arc`, and can be a field of a task or a result. The table is
/// freed when no task, result, pin or live node holds a reference any more.
///
/// Serializing it anywhere else is an error, since nothing would count that copy:
///
/// ```no_run
/// # fn check(table: allback::TableRef) {
/// assert!(serde_json::to_string(&table).is_err());
/// # }
/// ```
#[derive(Clone)]
pub struct TableRef {
    pub(crate) handle: Handle,
    pub(crate) len: u64,
    /// How many levels of tables it contains, which decides where outer tables are homed.
    pub(crate) nesting: u32,
}

impl TableRef {
    pub(crate) fn new(handle: Handle, Extent { len, nesting, origin }: Extent) -> TableRef {
        origin.into_iter().for_each(|origin| handle.set_origin(origin));
        TableRef { handle, len, nesting }
    }

    pub(crate) fn extent(&self) -> Extent {
        let origin = Some(self.id()).filter(|&id| id != self.account());
        Extent { len: self.len, nesting: self.nesting, origin }
    }

    /// Refuses references that are too many for one table, before its bytes are given away.
    #[doc(hidden)]
    pub fn check_count(references: &[TableRef]) -> Result<(), crate::Error> {
        crate::payload::check_size(&[], &references.iter().map(|it| it.handle.clone()).collect())
    }

    /// The table's id. It is no other table's in any cluster, and a [resume](crate::Client::resume) keeps it, so it can
    /// be a tag, a statement or the key of a cache. An id keeps nothing alive.
    pub fn id(&self) -> TableId {
        self.handle.origin()
    }

    /// What this cluster's events, errors and file names call the table. That is its id, unless a resume has brought it here.
    pub fn account(&self) -> TableId {
        self.handle.table()
    }

    /// The table's size in bytes.
    pub fn len(&self) -> u64 {
        self.len
    }

    /// Whether the table has no bytes.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }
}

/// What stands for a reference inside a payload. The handles travel beside it, where the runtime
/// sees them.
#[derive(Serialize, Deserialize)]
#[serde(rename = "TableRef")]
struct Mention {
    table_index: usize,
    len: u64,
    nesting: u32,
}

/// The fields of a [`Mention`]. In any other payload than its own, its index would name another table.
pub(crate) const MENTION_FIELDS: [&str; 3] = ["table_index", "len", "nesting"];

/// Names the struct that [`by_id`] has a reference write, and its one field. Serde's `tag` and `flatten` take no tuple.
pub(crate) const BY_ID: &str = "\0table";

/// The extent of each table that a result mentions, by its index.
pub(crate) fn extents_in(result: &serde_json::Value) -> BTreeMap<usize, Extent> {
    let (mut extents, mut unread) = (BTreeMap::new(), vec![result]);
    while let Some(value) = unread.pop() {
        unread.extend(value.as_array().into_iter().flatten());
        let Some(fields) = value.as_object() else { continue };
        let mention = fields.contains_key(MENTION_FIELDS[0]).then(|| Mention::deserialize(value));
        if let Some(Ok(Mention { table_index, len, nesting })) = mention {
            extents.insert(table_index, Extent { len, nesting, origin: None });
        }
        unread.extend(fields.values());
    }
    extents
}

/// What this thread is doing with a payload. Most payloads have no references, and for those this
/// is all that is touched.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Passage {
    Closed,
    Open,
    /// There are handles in `BESIDE`.
    Used,
    /// A value is only being looked at, and nothing travels.
    ById,
}

thread_local! {
    static PASSAGE: Cell<Passage> = const { Cell::new(Passage::Closed) };
    /// The handles of the payload that this thread is encoding or decoding.
    static BESIDE: RefCell<Handles> = const { RefCell::new(Handles::new_const()) };
    /// What stands for each table's id, by its account, while a value is looked at.
    static ALIASES: RefCell<FxHashMap<TableId, u64>> = RefCell::default();
    /// The size of the largest table that this thread has encoded since it was last asked.
    static LARGEST: Cell<u64> = const { Cell::new(0) };
}

pub(crate) fn take_largest_encoded() -> u64 {
    LARGEST.take()
}

/// Lets references be encoded and decoded during `work`.
#[inline]
pub(crate) fn with_tables<R>(tables: &mut Handles, work: impl FnOnce() -> R) -> R {
    let _open = OpenPassage::new(tables);
    work()
}

/// Lets references be encoded during `work`, in a payload that goes nowhere.
pub(crate) fn for_comparison<R>(work: impl FnOnce() -> R) -> R {
    let largest = LARGEST.get();
    let result = with_tables(&mut Handles::new(), work);
    LARGEST.set(largest);
    result
}

/// Has references serialize as their tables' ids during `work`, which must keep none of those.
#[inline(always)]
pub(crate) fn by_id<R>(work: impl FnOnce() -> R) -> R {
    struct Restore(Passage);
    impl Drop for Restore {
        #[inline]
        fn drop(&mut self) {
            PASSAGE.set(self.0);
        }
    }
    let _restore = Restore(PASSAGE.replace(Passage::ById));
    work()
}

/// Has [`by_id`] write these numbers for the tables with these accounts during `work`.
pub(crate) fn with_aliases<R>(aliases: FxHashMap<TableId, u64>, work: impl FnOnce() -> R) -> R {
    struct Forget;
    impl Drop for Forget {
        fn drop(&mut self) {
            ALIASES.take();
        }
    }
    ALIASES.set(aliases);
    let _forget = Forget;
    work()
}

/// While this lives, references that are decoded come from its tables, and those that are encoded
/// are added to them. It closes the passage even if the user's serde code panics.
pub(crate) struct OpenPassage<'a>(&'a mut Handles);

impl<'a> OpenPassage<'a> {
    #[inline]
    pub fn new(tables: &'a mut Handles) -> Self {
        if tables.is_empty() {
            PASSAGE.set(Passage::Open);
        } else {
            PASSAGE.set(Passage::Used);
            swap_beside(tables);
        }
        OpenPassage(tables)
    }
}

impl Drop for OpenPassage<'_> {
    #[inline]
    fn drop(&mut self) {
        if PASSAGE.replace(Passage::Closed) == Passage::Used {
            swap_beside(self.0);
        }
    }
}

fn swap_beside(tables: &mut Handles) {
    BESIDE.with_borrow_mut(|beside| std::mem::swap(beside, tables));
}

const UNCOUNTED: &str = "a table reference can only travel in a task or a result";

impl Serialize for TableRef {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match PASSAGE.get() {
            Passage::Closed => return Err(ser::Error::custom(UNCOUNTED)),
            Passage::ById => {
                let mut fields = serializer.serialize_struct(BY_ID, 1)?;
                match ALIASES.with_borrow(|it| it.get(&self.account()).copied()) {
                    Some(alias) => fields.serialize_field(BY_ID, &alias)?,
                    None => fields.serialize_field(BY_ID, &self.id())?,
                }
                return fields.end();
            }
            Passage::Open | Passage::Used => PASSAGE.set(Passage::Used),
        }
        LARGEST.set(LARGEST.get().max(self.len));
        let table_index = BESIDE.with_borrow_mut(|tables| {
            tables.push(self.handle.clone());
            tables.len() - 1
        });
        Mention { table_index, len: self.len, nesting: self.nesting }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for TableRef {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Mention { table_index, len, nesting } = Mention::deserialize(deserializer)?;
        let handle = BESIDE.with_borrow(|tables| tables.get(table_index).cloned());
        let handle = handle.ok_or_else(|| de::Error::custom(UNCOUNTED))?;
        // Its reader need not ask its home whether it is of an early put.
        if handle.is_doubtful() && (len < LEAST_EARLY_BYTES || nesting > 0) {
            handle.end_doubt();
        }
        Ok(TableRef { handle, len, nesting })
    }
}

impl fmt::Debug for TableRef {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "TableRef({}, {} bytes)", self.id(), self.len)
    }
}
