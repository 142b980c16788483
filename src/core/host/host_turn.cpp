// One turn of a Host, in three stages.
//
// 1. The host reads what has arrived, and queues each feed's messages (host_messages.cpp).
// 2. Each feed that has work runs a job: it takes its messages and its input, and advances. A job
//    writes only its own feed's state, and the host stands still meanwhile. So the jobs may run in
//    any order and on any threads, and the result is the same. The solver of a lent clock is one
//    more job.
// 3. The host does what the jobs left for it, in the order of the feeds, and sends.

#include "core/base/invariant.h"
#include "core/host/host_state.h"

namespace lockstep {

void Host::State::advance(LocalTime now) {
  ENSURE_IN_TESTS(schedule_.size() == feeds_.size(), "the schedule has each open feed");
  const bool has_input = role() == Role::kSource && !has_handed_over_;
  due_.clear();
  for (const Scheduled& entry : schedule_) {
    if (now >= entry.wake || (has_input && platform_.may_have_input(entry.feed->node)))
      due_.push_back(entry.feed);
  }
  if (has_handed_over_) return conclude_jobs(now);

  const size_t solvers = lent_clocks_.advance(now);
  now = platform_.run_jobs(now, solvers + due_.size(), [this, now, solvers](size_t job) {
    job < solvers ? lent_clocks_.solve(now, job) : run_job(now, *due_[job - solvers]);
  });
  downlinks_.read_notes();
  // A lone feed repeats some messages against loss, and those must not share a datagram.
  if (feeds_.size() > 1) {
    outbox_.gather(now, [&] { conclude_jobs(now); });
  } else {
    conclude_jobs(now);
  }
  if (now >= next_sharing_) share_rates(now);
  uplinks_.send(now);
  if (now >= next_tick_) tick(now);
  links_.advance(now);
}

void Host::State::run_job(LocalTime now, OpenFeed& feed) {
  feed.begin_job();
  feed.messages.drain([&](const OpenFeed::Queued& queued, ByteView message) {
    downlinks_.note(queued.note) = feed.node.handle_message(now, queued.envelope, message);
  });
  feed.node.advance(role() == Role::kSource ? platform_.read_input(now, feed.node) : now);
}

void Host::State::conclude_jobs(LocalTime now) {
  lent_clocks_.send_solutions(now);
  for (OpenFeed* feed : due_) {
    ENSURE_IN_TESTS(schedule_[feed->place].feed == feed,
                    "no feed closes between its job and the end of the turn");
    feed->end_job(now);
    if (!has_handed_over_) lent_clocks_.conclude(now, *feed);
    feed->node.conclude(now);
    schedule_[feed->place] = {feed, feed->node.next_wake(), feed->node.patience()};
  }
}

}  // namespace lockstep
