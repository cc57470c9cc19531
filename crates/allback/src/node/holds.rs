use allback_protocol::commit::{Cleanup, Contents, Request};
use allback_protocol::task::Kind;
use allback_worker::{Handle, Handles, Payload};

use crate::{Error, TableRef, Task, payload};

/// What a new table is to hold besides its bytes.
pub(crate) struct Holds {
    /// The request that opens its account.
    pub request: Request,
    /// The tables that the request names.
    pub tables: Handles,
}

impl Holds {
    pub fn nothing() -> Holds {
        Holds { request: Request::OpenTable, tables: Handles::new() }
    }

    pub fn references(references: &[TableRef]) -> Result<Holds, Error> {
        let tables = references.iter().map(|table| table.handle.clone()).collect();
        payload::check_size(&[], &tables)?;
        let references = references.iter().map(|table| (table.id(), table.len)).collect();
        Ok(Holds {
            request: Request::OpenTableWith(Contents { references, cleanup: None }),
            tables,
        })
    }

    pub fn cleanup<T: Task>(task: &T) -> Result<Holds, Error> {
        let (mut payload, mut tables) = (Payload::new(), Handles::new());
        payload::encode_task(task, &mut payload, &mut tables)?;
        let ids = tables.iter().map(Handle::table).collect();
        let cleanup =
            Some(Cleanup { kind: Kind::of(T::NAME), tables: ids, payload: payload.to_vec() });
        let contents = Contents { references: Vec::new(), cleanup };
        Ok(Holds { request: Request::OpenTableWith(contents), tables })
    }
}
