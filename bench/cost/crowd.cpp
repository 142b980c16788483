#include "bench/cost/crowd.h"

#include <cmath>

#include "os/net/scheduling.h"

namespace lockstep::lab {
namespace {

/// For the source, the real edges and the lab.
constexpr size_t kCoresLeftFree = 2;
constexpr Duration kShortestSleep = 1ms;
/// Less than this is a path's jitter, which the product has to bear.
constexpr Duration kHeldUpAfter = 50ms;
constexpr TrueTime kArrival = kNodesStart + 4s;

}  // namespace

Crowd::Crowd(const World& world, const TrueClock& clock, Segmenter segmenter, size_t size,
             StandIn::Plan plan)
    : world_(world), clock_(clock), plan_(std::move(plan)) {
  const size_t cores = std::max(usable_cores(), kCoresLeftFree + 1) - kCoresLeftFree;
  while (groups_.size() < std::min({size, cores, size_t{UINT8_MAX}})) {
    groups_.emplace_back(groups_.size() + 1, segmenter);
  }
  for (size_t number = 0; number < size; ++number) {
    Group& group = groups_[number % groups_.size()];
    group.members.emplace_back(world, clock, plan_, group.post, group.members.size(), number);
  }
  for (Group& group : groups_) {
    threads_.emplace_back([this, &group](const std::stop_token& stop) {
      sleep_until(clock_.local(kArrival));
      group.run(stop);
    });
  }
}

void Crowd::Group::run(const std::stop_token& stop) {
  const Duration spacing = StandIn::kTurnEvery / std::ssize(members);
  LocalTime next_turn = local_now();
  LocalTime read_at = next_turn;
  for (size_t turn = 0; !stop.stop_requested();) {
    while (const std::optional<Card::Run> run = card.receive()) {
      members.at(run->child).receive(local_now(), *run);
    }
    const LocalTime now = local_now();
    note_delay(std::exchange(read_at, now), now);
    for (; !post.empty() && post.top().due <= now; post.pop()) {
      card.send(post.top().child, post.top().to, post.top().bytes);
      note_delay(post.top().due, local_now());
    }
    if (now < next_turn) {
      sleep_until(now + kShortestSleep);
      continue;
    }
    members[turn++ % members.size()].take_turn();
    next_turn = std::max(next_turn + spacing, now - StandIn::kTurnEvery);
  }
}

void Crowd::Group::note_delay(LocalTime due, LocalTime done) {
  if (done <= due + kHeldUpAfter) return;
  if (!hold_ups.empty() && due <= hold_ups.back().second) {
    hold_ups.back() = {std::min(due, hold_ups.back().first), done};
  } else {
    hold_ups.emplace_back(due, done);
  }
}

bool Crowd::Group::was_held_up(LocalTime from, LocalTime until) const {
  return std::ranges::any_of(hold_ups, [&](const auto& hold_up) {
    return hold_up.first <= until && hold_up.second >= from;
  });
}

std::map<FrameNumber, LocalTime> Crowd::frames_due() const {
  // One frame that anybody played dates all the others, so those that nobody played count too.
  StandIn::Played known{0, kLongAgo};
  for (const Group& group : groups_) {
    for (const StandIn& member : group.members) {
      if (!member.played().empty() && member.played().back().at > known.at) {
        known = member.played().back();
      }
    }
  }
  const double fps = world_.scenario().feed.fps;
  const LocalTime start = clock_.local(kMeasuredStart);
  const FrameNumber first = known.number + std::llround(to_seconds(start - known.at) * fps);
  std::map<FrameNumber, LocalTime> due;
  for (int frame = 0; frame < to_seconds(world_.scenario().length) * fps; ++frame) {
    due[first + frame] = start + from_seconds(frame / fps);
  }
  return due;
}

CrowdReport Crowd::finish() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
  const Scenario& scenario = world_.scenario();
  const std::map<FrameNumber, LocalTime> due = frames_due();
  CrowdReport report;
  double bytes = 0;
  for (const Group& group : groups_) {
    for (const StandIn& member : group.members) {
      std::map<FrameNumber, LocalTime> missed = due;
      for (const StandIn::Played& played : member.played()) missed.erase(played.number);
      const bool is_excused = std::ranges::all_of(missed, [&](const auto& frame) {
        // A hold-up spoils the frames that are on their way, and then their catching up.
        return group.was_held_up(frame.second - (2 * scenario.latency), frame.second);
      });
      if (missed.empty()) {
        ++report.whole;
        bytes += static_cast<double>(member.bytes_received());
      } else {
        ++(is_excused ? report.in_doubt : report.failed);
      }
      if (group.was_held_up(due.begin()->second, due.rbegin()->second)) ++report.held_up;
      report.most_missed = std::max<std::uint64_t>(report.most_missed, missed.size());
    }
  }
  report.wire = 8 * bytes / static_cast<double>(report.whole) / to_seconds(scenario.length) /
                (scenario.feed.mbps * 1e6);
  return report;
}

}  // namespace lockstep::lab
