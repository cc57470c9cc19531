//! Copies in a real folder: whole, damaged, cut short, and written by two at once.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use allback_place::{
    Content, Draft, Index, Location, OBJECT_BYTES, Piece, PlaceError, Saved, Storage, Table,
};

async fn place(folder: &Path) -> Storage {
    Storage::create(folder.into()).await.unwrap()
}

/// Has one page and one table, which are both `text`.
async fn draft(storage: &Storage, text: &'static str) -> (Draft, Index) {
    let mut draft = Draft::begin(storage, "job", b"origin").await.unwrap();
    draft.add_page(0, text.as_bytes()).await.unwrap();
    let object = storage.write(draft.edition(), vec![text.into()]).await.unwrap();
    let pieces = vec![Piece { object: 0, range: 0..text.len() }];
    let contents = vec![Content { likeness: [0; 16], len: object.len, pieces }];
    let tables = vec![Table { id: (0, 7), origin: None, content: 0, references: Vec::new() }];
    (draft, Index { tables, contents, objects: vec![object] })
}

async fn complete((mut draft, index): (Draft, Index)) {
    draft.seal(&index).await.unwrap();
    draft.tidy().await.unwrap();
}

/// All pages, and then all objects of tables.
async fn read(storage: &Storage) -> Result<Vec<bytes::Bytes>, PlaceError> {
    let (mut saved, mut all) = (Saved::open(storage).await?, Vec::new());
    while let Some(page) = saved.next_page().await? {
        all.push(page);
    }
    for object in saved.index().await?.objects {
        all.push(storage.read(&object).await?);
    }
    Ok(all)
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    entries.flat_map(|it| if it.is_dir() { files(&it) } else { vec![it] }).collect()
}

#[tokio::test]
async fn pages_of_any_size_come_back_by_section_and_then_in_order() {
    let folder = tempfile::tempdir().unwrap();
    let storage = place(&folder.path().join("not yet/made #1 %41")).await;
    let mut draft = Draft::begin(&storage, "job", b"origin").await.unwrap();
    let sizes = [(3, OBJECT_BYTES - 12), (0, 5), (3, 0), (1, OBJECT_BYTES + 1), (3, 9), (0, 1)];
    let mut pages = sizes.map(|(section, len)| (section, vec![len as u8; len]));
    for (section, page) in &pages {
        draft.add_page(*section, page).await.unwrap();
    }
    complete((draft, Index::default())).await;
    pages.sort_by_key(|&(section, _)| section);
    assert!(read(&storage).await.unwrap() == pages.map(|(_, page)| page));
}

#[tokio::test]
async fn any_change_to_any_file_is_refused_by_its_name() {
    let folder = tempfile::tempdir().unwrap();
    let storage = place(folder.path()).await;
    complete(draft(&storage, "first").await).await;
    assert_eq!(files(folder.path()).len(), 4);
    for file in files(folder.path()) {
        let (sound, name) = (fs::read(&file).unwrap(), file.file_name().unwrap().to_str().unwrap());
        let flip = |at: usize| [&sound[..at], &[sound[at] ^ 1], &sound[at + 1..]].concat();
        let resized = [Vec::new(), sound[..sound.len() - 1].into(), [&sound[..], b"\n"].concat()];
        for damaged in (0..sound.len()).map(flip).chain(resized) {
            fs::remove_file(&file).and_then(|()| fs::write(&file, damaged)).unwrap();
            let error = read(&storage).await.unwrap_err().to_string();
            assert!(error.contains("damaged") && error.contains(name), "{error}");
        }
        fs::remove_file(&file).unwrap();
        let error = read(&storage).await.unwrap_err().to_string();
        assert!(error.contains(name) || error.contains("no whole copy"), "{error}");
        fs::write(&file, sound).unwrap();
    }
    assert_eq!(read(&storage).await.unwrap(), ["first"; 2]);
}

#[tokio::test]
async fn a_copy_stays_until_the_next_is_whole_and_then_only_our_stale_files_go() {
    let folder = tempfile::tempdir().unwrap();
    let storage = place(folder.path()).await;
    drop(draft(&storage, "cut short").await);
    assert!(matches!(read(&storage).await, Err(PlaceError::Empty(_))));
    let half_written = format!("{}#1", files(&folder.path().join("objects"))[0].display());
    fs::write(half_written, "").unwrap();
    complete(draft(&storage, "first").await).await;
    let foreign = ["notes", "objects/notes", "objects/notes#1", "manifests/1", "claims/1-2-3"];
    foreign.iter().for_each(|name| fs::write(folder.path().join(name), "").unwrap());

    let second = draft(&storage, "second").await;
    assert_eq!(read(&storage).await.unwrap(), ["first"; 2]);
    complete(second).await;
    draft(&storage, "failed").await.0.tidy().await.unwrap();
    assert_eq!(read(&storage).await.unwrap(), ["second"; 2]);
    assert_eq!(files(folder.path()).len(), 4 + foreign.len());
    assert!(foreign.iter().all(|name| folder.path().join(name).exists()));
}

#[tokio::test]
async fn an_object_that_was_written_to_another_folder_keeps_a_copy_from_being_sealed() {
    let (here, there) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (storage, other) = (place(here.path()).await, place(there.path()).await);
    let (mut draft, mut index) = draft(&storage, "first").await;
    assert!(other.find_claim(draft.edition()).await.is_err());
    index.objects[0] = other.write(draft.edition(), vec!["there".into()]).await.unwrap();
    assert!(draft.seal(&index).await.unwrap_err().to_string().contains("is missing"));
    assert!(matches!(read(&storage).await, Err(PlaceError::Empty(_))));
}

#[tokio::test]
async fn another_job_is_refused_even_if_its_copy_is_damaged_and_so_is_a_mixture() {
    let (one, two) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (storage, other) = (place(one.path()).await, place(two.path()).await);
    let is_refused = async || {
        matches!(Draft::begin(&storage, "job", b"another").await, Err(PlaceError::OtherJob(_)))
    };
    let first = draft(&storage, "first").await;
    assert!(is_refused().await);
    complete(first).await;

    complete((Draft::begin(&other, "job", b"another").await.unwrap(), Index::default())).await;
    for file in files(one.path()) {
        fs::copy(&file, two.path().join(file.strip_prefix(&one).unwrap())).unwrap();
    }
    assert!(read(&other).await.unwrap_err().to_string().contains("another job"));

    fs::write(&files(&one.path().join("manifests"))[0], "damaged").unwrap();
    assert!(is_refused().await);
    complete(draft(&storage, "second").await).await;
    assert_eq!(read(&storage).await.unwrap(), ["second"; 2]);
}

#[tokio::test]
async fn a_copy_from_a_later_release_is_neither_read_nor_built_on() {
    let folder = tempfile::tempdir().unwrap();
    let storage = place(folder.path()).await;
    complete(draft(&storage, "first").await).await;
    let json = r#"{"format": 99}"#;
    let manifest = format!("{json}\n{}\n", blake3::hash(json.as_bytes()));
    fs::write(&files(&folder.path().join("manifests"))[0], manifest).unwrap();
    assert!(matches!(read(&storage).await, Err(PlaceError::TooNew { format: 99, .. })));
    let earlier = draft(&storage, "second").await.0.earlier_tables().await;
    assert!(matches!(earlier, Err(PlaceError::TooNew { .. })));
}

/// One writer reuses the table that it finds, and the other has no more use for that.
#[tokio::test]
async fn two_writers_leave_a_whole_copy_after_every_step_in_any_order() {
    for turns in (0..=u8::MAX).filter(|turns| turns.count_ones() == 4) {
        let folder = tempfile::tempdir().unwrap();
        let storage = place(folder.path()).await;
        complete(draft(&storage, "first").await).await;
        let (mut writers, mut steps) = ([None, None], [0; 2]);
        for who in (0..8).map(|turn| usize::from(turns >> turn & 1)) {
            writers[who] = match (steps[who], writers[who].take()) {
                (0, _) => Some(draft(&storage, ["reuses", "replaces"][who]).await),
                (1, Some((draft, _))) if who == 0 => {
                    let earlier = draft.earlier_tables().await.unwrap();
                    Some((draft, earlier))
                }
                (2, Some((mut draft, index))) => {
                    draft.seal(&index).await.ok().map(|_| (draft, index))
                }
                (3, Some((draft, _))) => draft.tidy().await.map(|()| None).unwrap(),
                (_, writer) => writer,
            };
            steps[who] += 1;
            assert_eq!(read(&storage).await.unwrap().len(), 2, "{turns:08b}");
        }
        assert_ne!(read(&storage).await.unwrap()[0], "first", "{turns:08b}");
    }
}

#[tokio::test]
async fn a_bad_address_is_refused_without_being_repeated() {
    for address in ["", "s3://", "s3://key:hush@bucket/x", "ftp://hush/x", "s3://bucket/hush//x"] {
        let error = Storage::create(address.into()).await.err().unwrap().to_string();
        assert_eq!(error, "a place is a folder, or s3://BUCKET/PREFIX");
    }
}

#[tokio::test]
async fn a_bad_setting_is_refused_by_its_name() {
    for (name, value) in [("AWS_ENDPOINT_URL", "127.0.0.1:1"), ("AWS_ACCESS_KEY_ID", "hush\n")] {
        let sound = [
            ("AWS_ENDPOINT_URL", "http://127.0.0.1:1"),
            ("AWS_ACCESS_KEY_ID", "hush"),
            ("AWS_SECRET_ACCESS_KEY", "hush"),
        ];
        let location =
            Location::from("s3://bucket").with_variables(sound.into_iter().chain([(name, value)]));
        let error = Storage::open(location).await.err().unwrap().to_string();
        assert!(error.starts_with(name) && !error.contains("hush"), "{error}");
    }
}

#[tokio::test]
async fn what_was_meant_to_be_elsewhere_is_not_taken_for_a_folder_here() {
    for address in ["s3:/bucket/x", "S3:bucket", "gs:/bucket", "me@host:/x", "~/x"] {
        let outcome = Storage::open(address.into()).await;
        assert!(matches!(outcome, Err(PlaceError::BadAddress(_))), "{address}");
        let outcome = Storage::open(format!("./{address}").into()).await;
        assert!(matches!(outcome, Err(PlaceError::Failed { .. })), "{address}");
    }
    let outcome = Storage::open("copy-at-12:30".into()).await;
    assert!(matches!(outcome, Err(PlaceError::Failed { .. })));
}

#[tokio::test]
async fn files_of_others_are_in_nobodys_way_whatever_their_names() {
    let folder = tempfile::tempdir().unwrap();
    let storage = place(folder.path()).await;
    complete(draft(&storage, "first").await).await;
    for inner in ["claims", "manifests", "objects"].map(|it| folder.path().join(it)) {
        fs::write(inner.join("Icon\r"), "").unwrap();
        fs::write(inner.join(OsStr::from_bytes(b"caf\xe9")), "").unwrap();
        symlink("ring", inner.join("ring")).unwrap();
    }
    assert_eq!(read(&storage).await.unwrap(), ["first"; 2]);
    complete(draft(&storage, "second").await).await;
    assert_eq!(read(&storage).await.unwrap(), ["second"; 2]);
    assert_eq!(files(folder.path()).len(), 4 + 9);
}

#[tokio::test]
async fn a_folder_is_known_by_any_of_its_paths() {
    let folder = tempfile::tempdir().unwrap();
    let shown = place(&folder.path().join("real")).await.to_string();
    symlink("real", folder.path().join("link")).unwrap();
    for (path, is_same) in [("link", true), ("real/../real", true), ("other", false)] {
        assert_eq!(place(&folder.path().join(path)).await.is_at(&shown).await, is_same, "{path}");
    }
}

#[tokio::test]
async fn nobody_writes_or_removes_through_a_link_and_only_a_client_reads_through_one() {
    let folder = tempfile::tempdir().unwrap();
    let (objects, closed) = (folder.path().join("copy/objects"), folder.path().join("closed"));
    let storage = place(&folder.path().join("copy")).await;
    let (draft, index) = draft(&storage, "first").await;
    let pass = storage.pass(Default::default(), Duration::ZERO).await.unwrap();
    let guest = Storage::enter(pass.unwrap()).await.unwrap();
    let (file, object) = (files(&objects).remove(0), &index.objects[0]);
    guest.read(object).await.unwrap();

    let aside = folder.path().join("aside");
    fs::rename(&file, &aside).and_then(|()| symlink(&aside, &file)).unwrap();
    assert!(guest.read(object).await.is_err() && storage.read(object).await.is_ok());
    fs::rename(&aside, &file).unwrap();

    fs::rename(&objects, &closed).and_then(|()| symlink(&closed, &objects)).unwrap();
    assert!(guest.read(object).await.is_err() && storage.read(object).await.is_ok());
    for it in [&guest, &storage] {
        let error = it.write(draft.edition(), vec!["more".into()]).await.unwrap_err().to_string();
        assert!(error.contains("is a link"), "{error}");
    }
    assert!(draft.tidy().await.is_err());
    assert_eq!(files(&closed).len(), 1);
}

#[tokio::test]
async fn a_copy_is_closed_to_all_but_a_group_that_its_folder_was_opened_to() {
    let mode = |path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
    let cases = [(0o755, 0o700), (0o777, 0o700), (0o1775, 0o700), (0o775, 0o770), (0o750, 0o750)];
    for (around, inside) in cases {
        let folder = tempfile::tempdir().unwrap();
        fs::set_permissions(&folder, fs::Permissions::from_mode(around)).unwrap();
        // As an earlier release has left it.
        fs::create_dir(folder.path().join("objects")).unwrap();
        fs::set_permissions(folder.path().join("objects"), fs::Permissions::from_mode(0o755))
            .unwrap();
        for root in [folder.path().join("new"), folder.path().into()] {
            let storage = place(&root).await;
            // They are there before any worker could make them.
            assert_eq!(
                ["claims", "manifests", "objects"].map(|it| mode(&root.join(it))),
                [inside; 3]
            );
            complete(draft(&storage, "first").await).await;
        }
        assert_eq!(mode(&folder.path().join("new")), inside);
    }
}

#[tokio::test]
async fn clearing_up_keeps_the_copy_and_no_try_that_it_has_met_can_become_one() {
    let folder = tempfile::tempdir().unwrap();
    let storage = place(folder.path()).await;
    complete(draft(&storage, "first").await).await;
    // Its table is an object of an edition that has no manifest any more.
    let (reuser, _) = draft(&storage, "second").await;
    let earlier = reuser.earlier_tables().await.unwrap();
    complete((reuser, earlier)).await;
    let whole = files(folder.path()).len();

    let (mut slow, _) = draft(&storage, "slow").await;
    assert!(Draft::clear_unfinished(&storage, b"another").await.is_err());
    assert!(Draft::clear_unfinished(&storage, b"origin").await.unwrap());
    assert_eq!(files(folder.path()).len(), whole);
    assert!(slow.seal(&Index::default()).await.is_err());
    slow.tidy().await.unwrap();

    // This one has found its claim, and is about to write its manifest.
    let (sealing, index) = draft(&storage, "sealing").await;
    fs::write(folder.path().join(format!("seals/{}", sealing.edition())), "").unwrap();
    assert!(!Draft::clear_unfinished(&storage, b"origin").await.unwrap());
    storage.read(&index.objects[0]).await.unwrap();
    assert_eq!(read(&storage).await.unwrap(), ["second", "first"]);
}

#[tokio::test]
async fn a_try_clears_away_those_before_it_and_no_later_one() {
    let folder = tempfile::tempdir().unwrap();
    let storage = place(folder.path()).await;
    complete(draft(&storage, "first").await).await;
    let (mut killed, index) = draft(&storage, "killed").await;
    let (own, later) = (draft(&storage, "own").await, draft(&storage, "later").await);
    own.0.clear_earlier().await.unwrap();
    assert!(storage.read(&index.objects[0]).await.is_err());
    assert!(killed.seal(&Index::default()).await.is_err());
    assert_eq!(read(&storage).await.unwrap(), ["first"; 2]);
    complete(own).await;
    complete(later).await;
    assert_eq!(read(&storage).await.unwrap(), ["later"; 2]);
}

#[tokio::test]
async fn a_copy_that_is_held_outlasts_later_ones_but_only_a_few_do() {
    let folder = tempfile::tempdir().unwrap();
    let (storage, mut readers) = (place(folder.path()).await, Vec::new());
    for text in ["0", "1", "2", "3", "last"] {
        // A killed try has the next clear up.
        drop(draft(&storage, "killed").await);
        let next = draft(&storage, text).await;
        next.0.clear_earlier().await.unwrap();
        complete(next).await;
        readers.push(Saved::open(&storage).await.unwrap());
        readers.last().unwrap().hold().await.unwrap();
    }
    for (n, reader) in readers.iter().enumerate() {
        assert_eq!(reader.check_records().await.is_ok(), n > 0, "{n}");
        reader.release().await.unwrap();
    }
    complete(draft(&storage, "free").await).await;
    assert_eq!(files(folder.path()).len(), 4);
}

#[tokio::test]
async fn an_index_that_points_nowhere_is_damage() {
    let edits: [fn(&mut Index); 5] = [
        |it| it.tables[0].content = 1,
        |it| it.tables[0].references.push(1),
        |it| it.contents[0].len += 1,
        |it| it.contents[0].pieces[0].object = 1,
        |it| it.contents[0].pieces[0].range = 1..6,
    ];
    for edit in edits {
        let folder = tempfile::tempdir().unwrap();
        let storage = place(folder.path()).await;
        let (draft, mut index) = draft(&storage, "first").await;
        edit(&mut index);
        complete((draft, index)).await;
        assert!(matches!(read(&storage).await, Err(PlaceError::Damaged { .. })));
    }
}

#[tokio::test]
async fn an_object_that_is_reused_is_as_young_as_its_new_copy() {
    let folder = tempfile::tempdir().unwrap();
    let storage = place(folder.path()).await;
    let (_, index) = draft(&storage, "first").await;
    let file = files(&folder.path().join("objects")).remove(0);
    fs::File::open(&file).unwrap().set_modified(UNIX_EPOCH).unwrap();
    storage.renew(&index.objects[0], Duration::ZERO).await.unwrap();
    assert!(fs::metadata(file).unwrap().modified().unwrap() > UNIX_EPOCH);
}

#[tokio::test]
async fn an_earlier_copy_that_cannot_be_read_is_not_reused() {
    let folder = tempfile::tempdir().unwrap();
    let storage = place(folder.path()).await;
    complete(draft(&storage, "first").await).await;
    for file in files(&folder.path().join("objects")) {
        fs::remove_file(&file).and_then(|()| symlink(folder.path(), &file)).unwrap();
    }
    let second = draft(&storage, "second").await;
    assert_eq!(second.0.earlier_tables().await.unwrap(), Index::default());
    complete(second).await;
    assert_eq!(read(&storage).await.unwrap(), ["second"; 2]);
}
