#include "lab/check/reach.h"

#include <algorithm>

namespace lockstep::lab {
namespace {

using enum FaultKind;

bool is_one_of(FaultKind kind, std::initializer_list<FaultKind> kinds) {
  return std::ranges::find(kinds, kind) != kinds.end();
}

bool stops_sending(const Fault& fault, NodeLine from, NodeLine to) {
  if (fault.kind == kCut || (fault.kind == kDegrade && fault.loss >= 1)) {
    return fault.joins(from.node, to.node);
  }
  return fault.hits(from) &&
         is_one_of(fault.kind, {kKill, kPause, kStall, kIsolate, kMute, kLineDown});
}

/// A host that merely stands still keeps what arrives in its socket.
bool stops_receiving(const Fault& fault, NodeLine to) {
  return fault.hits(to) && is_one_of(fault.kind, {kKill, kIsolate, kDeafen, kLineDown});
}

}  // namespace

std::optional<Duration> Reach::time_to_spare(NodeIndex edge, size_t slot) {
  if (slot_ != slot) spread(slot);
  const TrueTime deadline = record_.deadline(slot);
  const bool stood_still = std::ranges::any_of(faults_, [&](const Fault* fault) {
    return fault->nodes[edge] && is_one_of(fault->kind, {kKill, kPause, kStall}) &&
           fault->covers(deadline - kWindow) && fault->covers(deadline + kWindow);
  });
  TrueTime earliest = kEndOfTime;
  for (NodeIndex from = 0; from < world_.first_edge(); ++from) {
    earliest = std::min(earliest, arrival(from, edge));
  }
  if (stood_still || earliest > latest_) return std::nullopt;
  return deadline - earliest;
}

void Reach::spread(size_t slot) {
  slot_ = slot;
  const TrueTime captured = record_.slots[slot].any().time;
  latest_ = record_.deadline(slot) + kWindow;
  faults_.clear();
  for (const Fault& fault : record_.faults) {
    if (fault.begin <= latest_ && fault.end > captured) faults_.push_back(&fault);
  }

  held_from_.assign(world_.first_edge(), kEndOfTime);
  for (NodeIndex source = 0; world_.nodes()[source].role == Role::kSource; ++source) {
    const Slot::Sent& sent = record_.slots[slot].by_encoder.at(world_.nodes()[source].encoder);
    if (sent.size > 0 && !record_.suffered(source, {kKill, kCutInput}, sent.time, sent.time)) {
      held_from_[source] = sent.time;
    }
  }
  // Dijkstra's method.
  std::vector<bool> done(held_from_.size());
  for (size_t round = 0; round < done.size(); ++round) {
    std::pair nearest{kEndOfTime, NodeIndex{}};
    for (NodeIndex node = 0; node < done.size(); ++node) {
      if (!done[node]) nearest = std::min(nearest, {held_from_[node], node});
    }
    if (nearest.first > latest_) break;
    done[nearest.second] = true;
    for (NodeIndex to = 0; to < done.size(); ++to) {
      if (!done[to]) held_from_[to] = std::min(held_from_[to], arrival(nearest.second, to));
    }
  }
}

TrueTime Reach::arrival(NodeIndex from, NodeIndex to) {
  TrueTime earliest = kEndOfTime;
  if (held_from_[from] > latest_) return earliest;
  for (Line out = 0; out < world_.nodes()[from].lines; ++out) {
    for (Line in = 0; in < world_.nodes()[to].lines; ++in) {
      earliest = std::min(earliest, arrival_by({from, out}, {to, in}));
    }
  }
  return earliest;
}

TrueTime Reach::arrival_by(NodeLine from, NodeLine to) {
  Duration delay = world_.path(from, to).delay;
  // A node that is killed forgets the frame.
  TrueTime last_chance = latest_;
  for (const Fault* fault : faults_) {
    if (fault->kind == kKill && fault->nodes[from.node] && fault->begin > held_from_[from.node]) {
      last_chance = std::min(last_chance, fault->begin);
    }
    const bool throughout = fault->covers(held_from_[from.node]) && fault->covers(latest_);
    if (fault->kind == kReroute && fault->runs_from(from.node, to.node) &&
        (throughout || fault->add < Duration{})) {
      delay = std::max(delay + fault->add, Duration{});
    }
  }
  for (TrueTime departure = held_from_[from.node]; departure <= last_chance;) {
    const TrueTime open = held_until(from, to, departure, delay);
    if (open == departure) return departure + delay;
    departure = open;
  }
  return kEndOfTime;
}

TrueTime Reach::held_until(NodeLine from, NodeLine to, TrueTime departure, Duration delay) {
  TrueTime open = departure;
  for (const Fault* fault : faults_) {
    if (fault->covers(departure) && stops_sending(*fault, from, to)) {
      open = std::max(open, fault->end);
    }
    if (fault->covers(departure + delay) && stops_receiving(*fault, to)) {
      open = std::max(open, fault->end - delay);
    }
  }
  const auto [known, is_new] = blackouts_.try_emplace({world_.key(from), world_.key(to)});
  if (is_new) {
    for (Bursts& bursts : bursts_on_path(world_, from, to)) {
      std::ranges::copy(bursts.blackouts_until(world_.run_end()), back_inserter(known->second));
    }
  }
  for (const auto& [begin, end] : known->second) {
    if (begin <= departure && departure < end) open = std::max(open, end);
  }
  return open;
}

}  // namespace lockstep::lab
