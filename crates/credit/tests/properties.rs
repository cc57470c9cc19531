//! Several ledgers under random schedules, with notes so small that credit runs out constantly.

mod world;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use world::{Step, World};

/// Every run has the same cases, unless `PROPTEST_RNG_SEED` names another seed.
fn config() -> ProptestConfig {
    let mut config =
        ProptestConfig { cases: 1000, failure_persistence: None, ..Default::default() };
    if let RngSeed::Random = config.rng_seed {
        config.rng_seed = RngSeed::Fixed(0);
    }
    config
}

proptest! {
    #![proptest_config(config())]

    #[test]
    fn credit_is_conserved((banks, note_units, steps) in story()) {
        World::new(banks, note_units).play(&steps, World::assert_conserved);
    }

    #[test]
    fn no_account_closes_while_a_share_is_held((banks, note_units, steps) in story()) {
        World::new(banks, note_units).play(&steps, World::assert_held_accounts_are_open);
    }

    #[test]
    fn pledges_form_a_tree_no_deeper_than_the_number_of_banks((banks, note_units, steps) in story()) {
        World::new(banks, note_units).play(&steps, World::assert_pledges_lead_home);
    }

    #[test]
    fn every_account_closes_once_and_the_books_end_empty((banks, note_units, steps) in story()) {
        let mut world = World::new(banks, note_units);
        world.play(&steps, |_| ());
        world.assert_all_closed_once();
        world.assert_state_is_empty();
    }

    /// A snapshot rebuilds the hash maps, and so may change their order.
    #[test]
    fn a_ledger_restored_from_a_snapshot_acts_the_same((banks, note_units, steps) in story()) {
        let (mut kept, mut restored) = (World::new(banks, note_units), World::new(banks, note_units));
        for step in &steps {
            kept.take(step);
            restored.take(step);
            restored.restore_ledgers();
            prop_assert_eq!(kept.outputs(), restored.outputs());
        }
    }
}

fn story() -> impl Strategy<Value = (u16, u32, Vec<Step>)> {
    let note_units = prop_oneof![9 => 1..=3u32, 1 => Just(u32::MAX)];
    (1..=5u16, note_units, vec(step(), 0..200))
}

fn step() -> impl Strategy<Value = Step> {
    let index = any::<Index>;
    prop_oneof![
        1 => index().prop_map(|bank| Step::Open { bank }),
        8 => index().prop_map(|share| Step::Split { share }),
        8 => (index(), index()).prop_map(|(share, to)| Step::Move { share, to }),
        5 => index().prop_map(|share| Step::GiveBack { share }),
        4 => (index(), vec(index(), 1..5), vec(index(), 0..5))
            .prop_map(|(bank, ended, began)| Step::Commit { bank, ended, began }),
        4 => index().prop_map(|bank| Step::Settle { bank }),
        4 => index().prop_map(|bank| Step::Send { bank }),
        4 => index().prop_map(|credit| Step::Deliver { credit }),
    ]
}
