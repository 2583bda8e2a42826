//! Whether a few cut links would take every path.

use super::{Link, Path};

/// Whether some `count` links, all of which pass `may_fail`, together lie on each of `paths`.
pub fn all_fall_to(paths: &[Path], count: usize, may_fail: &dyn Fn(Link) -> bool) -> bool {
    falls(paths, &mut Vec::new(), count, may_fail)
}

/// One link of any surviving path must be among those that are cut.
fn falls(
    paths: &[Path],
    cut: &mut Vec<Link>,
    more: usize,
    may_fail: &dyn Fn(Link) -> bool,
) -> bool {
    let survives = |path: &&Path| path.links().all(|link| !cut.contains(&link));
    let Some(survivor) = paths.iter().find(survives) else { return true };
    more > 0
        && survivor.links().filter(|&link| may_fail(link)).any(|link| {
            cut.push(link);
            let fell = falls(paths, cut, more - 1, may_fail);
            cut.pop();
            fell
        })
}
