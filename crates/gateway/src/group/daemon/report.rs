//! What a running seat tells its operator.

use tessa_ops::Snapshot;

use super::{Group, View};
use crate::group::Role;

impl Group {
    /// Adds its metrics and its alarms. Seats are numbered from 1.
    pub fn report(&self, snapshot: &mut Snapshot) {
        let view = self.view.borrow().clone();
        let (leader, View { status, ended, .. }) = (view.leader(), view);
        let (own, name) = (self.options.seat, |seat: usize| {
            format!("seat {} at {}", seat + 1, self.options.seats[seat])
        });
        snapshot.status("seat", own + 1);
        snapshot.status("leader", leader.map(|it| it + 1));
        snapshot.status("has_caught_up", status.is_current);
        snapshot.gauge("tessa_gateway_group_leads", &[], f64::from(leader == Some(own)));
        snapshot.counter("tessa_gateway_group_terms_total", &[], status.term);
        for (seat, lag) in (1..).zip(status.lags.into_iter().flatten()) {
            snapshot.gauge(
                "tessa_gateway_group_lag_entries",
                &[("seat", &format!("{seat}"))],
                lag as f64,
            );
        }
        if status.role == Role::Leader {
            let fit = status.fit.iter().filter(|&&it| it).count();
            snapshot.gauge("tessa_gateway_group_fit_seats", &[], fit as f64);
        }
        match &status.role {
            // The others may have the only good copies, so no alarm tells anybody to empty them.
            Role::Founding if !status.foreign.is_empty() => snapshot.alarm(
                "this seat was started with --found, but a group exists already; to join that, stop this seat, \
                 move its own folder away, and start it without --found",
            ),
            Role::Founding => snapshot.alarm(
                "a new group begins once both other seats run, and have copied this log; if they have a log \
                 already, keep it, and start this seat on an empty folder without --found",
            ),
            Role::Waiting(seats) => seats.iter().for_each(|&it| {
                snapshot.alarm(format!(
                    "this seat takes no part until {} has answered, and one of the two has a log",
                    name(it)
                ));
            }),
            Role::Follower(None) => snapshot.alarm("the group has no leader"),
            _ if !status.is_current => {
                snapshot.alarm("this seat is catching up; replace or restore no other meanwhile")
            }
            _ => {}
        }
        for (seat, why) in
            self.links.iter().enumerate().filter_map(|(seat, it)| Some((seat, it.failure()?)))
        {
            snapshot.alarm(format!("{} cannot be reached: {why}", name(seat)));
        }
        status
            .missed
            .iter()
            .for_each(|&it| snapshot.alarm(format!("{} does not answer its leader", name(it))));
        for &seat in &status.foreign {
            snapshot.alarm(format!(
                "{} has the log of another group, or one of the two has a backup with records that were \
                 given up when all seats were restored; start the seat that has the wrong log on an empty folder",
                name(seat)
            ));
        }
        if status.lacks_bodies {
            snapshot.alarm(
                "this seat's outbox is damaged or incomplete, so it leaves the lead to the others; \
                 start it on an empty folder once a fit seat leads, and touch no fit one; if none is fit, DELETE the \
                 messages whose reason says so",
            );
        }
        status
            .failure
            .iter()
            .for_each(|why| snapshot.alarm(format!("this seat cannot save: {why}")));
        ended.iter().for_each(|why| snapshot.alarm(format!("this seat has stopped: {why}")));
    }
}
