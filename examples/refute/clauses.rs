//! The logic, which knows nothing of allback: splitting a set of clauses on a variable.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap, HashSet};

/// Each clause lists literals of which one must be true. The literal -3 says that variable 3 is false.
pub type Clauses = Vec<Vec<i32>>;

/// Reads the DIMACS format.
pub fn parse(text: &str) -> Clauses {
    let words =
        text.lines().filter(|it| !it.starts_with(['c', 'p'])).flat_map(str::split_whitespace);
    let literals: Vec<i32> = words.map(|word| word.parse().expect("a literal")).collect();
    literals.split_inclusive(|&it| it == 0).map(|it| it[..it.len() - 1].to_vec()).collect()
}

/// What is left once `literals` are true, and all that this forces. Nothing, if that is a contradiction.
pub fn assume(clauses: &Clauses, literals: &[i32]) -> Option<Clauses> {
    let holds = |clause: &&Vec<i32>| clause.iter().any(|it| literals.contains(it));
    let shorten =
        |clause: &Vec<i32>| clause.iter().copied().filter(|it| !literals.contains(&-it)).collect();
    let left: Clauses = clauses.iter().filter(|clause| !holds(clause)).map(shorten).collect();
    let forced: Vec<_> = left.iter().filter(|clause| clause.len() == 1).map(|it| it[0]).collect();
    if left.iter().any(Vec::is_empty) || forced.iter().any(|it| forced.contains(&-it)) {
        return None;
    }
    if forced.is_empty() { Some(left) } else { assume(&left, &forced) }
}

/// The variables to split on, the best first. It looks ahead at so many, by assuming each to be true and
/// then false. The best are those that shorten the most clauses either way, or lead to a contradiction.
pub fn rank(clauses: &Clauses, tries: usize) -> Vec<i32> {
    let variables = BTreeSet::from_iter(clauses.iter().flatten().map(|literal| literal.abs()));
    let mut variables = Vec::from_iter(variables.into_iter().take(tries));
    let before: HashSet<_> = clauses.iter().collect();
    let gain = |literal| {
        let Some(left) = assume(clauses, &[literal]) else { return 1_u128 << 50 };
        let shortened = left.iter().filter(|clause| !before.contains(clause));
        1 + shortened.map(|clause| 1 << 24_usize.saturating_sub(clause.len())).sum::<u128>()
    };
    variables.sort_by_cached_key(|&variable| Reverse(gain(variable) * gain(-variable)));
    variables
}

/// Stands for the claim that these clauses contradict each other.
pub fn statement(clauses: &Clauses) -> [u8; 32] {
    let literals = clauses.iter().flat_map(|clause| clause.iter().chain(&[0]));
    blake3::hash(&literals.flat_map(|it| it.to_le_bytes()).collect::<Vec<_>>()).into()
}

/// The same search on one core, to compare with. It takes the best way only, and remembers its lemmas.
#[derive(Default)]
pub struct Plain {
    /// Each is a variable, and the steps that refute what is left either way.
    pub steps: Vec<(i32, Vec<usize>)>,
    lemmas: HashMap<[u8; 32], usize>,
}

impl Plain {
    pub fn refute(&mut self, clauses: &Clauses, tries: usize) -> Option<usize> {
        let statement = statement(clauses);
        if let Some(&step) = self.lemmas.get(&statement) {
            return Some(step);
        }
        let (variable, step) = (*rank(clauses, tries).first()?, self.steps.len());
        self.steps.push((variable, Vec::new()));
        for left in [variable, -variable].into_iter().filter_map(|it| assume(clauses, &[it])) {
            let premise = self.refute(&left, tries)?;
            self.steps[step].1.push(premise);
        }
        self.lemmas.insert(statement, step);
        Some(step)
    }
}
