#include "lab/real/courier.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "lab/real/priority.h"

namespace lockstep::lab {
namespace {

/// Parcels are large, so they stay where they are.
std::vector<Parcel*> in_order(std::vector<Parcel>& parcels, const auto& key) {
  std::vector<Parcel*> order(parcels.size());
  std::iota(order.begin(), order.end(), parcels.data());
  std::ranges::sort(order, {}, key);
  return order;
}

}  // namespace

void Lateness::add(const Lateness& other) {
  packets += other.packets;
  over_1ms += other.over_1ms;
  total += other.total;
  worst = std::max(worst, other.worst);
}

Courier::Courier(const TrueClock& clock, Duration tick, Admit admit)
    : clock_(clock),
      tick_(tick),
      admit_(std::move(admit)),
      thread_(std::bind_front(&Courier::work, this)) {}

void Courier::take(std::vector<Parcel>& parcels) {
  if (parcels.empty()) return;
  const TrueTime earliest = end_of_tick(std::ranges::min_element(parcels, {}, &Parcel::due)->due);
  const std::scoped_lock lock(mutex_);
  std::ranges::move(parcels, std::back_inserter(inbox_));
  parcels.clear();
  if (earliest < waking_at_) {
    waking_at_ = earliest;
    woken_.notify_one();
  }
}

Lateness Courier::lateness() {
  const std::scoped_lock lock(mutex_);
  return lateness_;
}

TrueTime Courier::end_of_tick(TrueTime time) const {
  return kNodesStart + ((((time - kNodesStart) / tick_) + 1) * tick_);
}

void Courier::work(const std::stop_token& stop) {
  raise_priority(kWorldPriority);
  while (!stop.stop_requested()) {
    pick_due(clock_.now());
    send_due();
    await_parcels(stop);
  }
}

void Courier::await_parcels(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const auto empty_inbox = [this] {
    for (Parcel& parcel : inbox_) hold(std::move(parcel));
    inbox_.clear();
  };
  empty_inbox();
  const TrueTime now = clock_.now();
  const TrueTime next = held_.empty() ? now + 1s : held_.begin()->first;
  if (next <= now) return;
  const TrueTime planned = waking_at_ = std::max(next, now + tick_);
  const Duration nap = planned - now;
  woken_.wait_for(lock, stop, nap > 1ms ? safe_sleep(nap) : nap,
                  [&] { return waking_at_ < planned; });
  empty_inbox();
}

void Courier::hold(Parcel&& parcel) { held_[end_of_tick(parcel.due)].push_back(std::move(parcel)); }

void Courier::pick_due(TrueTime now) {
  while (!held_.empty() && held_.begin()->first <= now) {
    auto tick = held_.extract(held_.begin());
    const auto by_time = [](const Parcel* p) { return std::pair{p->due, p->serial}; };
    for (Parcel* parcel : in_order(tick.mapped(), by_time)) {
      if (!std::exchange(parcel->admitted, true)) {
        const std::optional<TrueTime> through = admit_(*parcel);
        if (!through) continue;
        parcel->due = *through;
      }
      parcel->due < tick.key() ? due_.push_back(std::move(*parcel)) : hold(std::move(*parcel));
    }
  }
}

void Courier::send_due() {
  // Packets between the same two nodes can then cross the kernel as one.
  const auto by_pair = [](const Parcel* p) {
    return std::tuple{p->to, p->from, p->due, p->serial};
  };
  for (const Parcel* next : in_order(due_, by_pair)) {
    const Parcel& parcel = *next;
    UdpSender& sender = senders_.try_emplace(parcel.source.port, *parcel.via).first->second;
    std::ranges::copy(parcel.bytes,
                      sender.add(parcel.destination, parcel.bytes.size(), {parcel.source}).begin());
  }
  for (auto& [port, sender] : senders_) sender.flush();

  const TrueTime sent = clock_.now();
  const std::scoped_lock lock(mutex_);
  for (const Parcel& parcel : due_) {
    const Duration late = sent - parcel.due;
    if (sent >= kMeasuredStart) lateness_.add({1, late > 1ms ? 1U : 0U, late, late});
  }
  due_.clear();
}

}  // namespace lockstep::lab
