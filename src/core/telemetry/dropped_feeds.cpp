#include "core/telemetry/dropped_feeds.h"

#include "core/telemetry/telemetry.h"

namespace lockstep {
namespace {

constexpr Duration kLookEvery = 100ms;

}  // namespace

void DroppedFeeds::add(LocalTime now, const NodeStatus& status) {
  if (status.role != Role::kSource || !status.date) return;
  std::erase_if(closed_, [&](const Viewpoint& old) { return old.feed == status.feed; });
  if (closed_.size() == kMaxFeeds) closed_.pop_front();
  closed_.push_back({.now = now,
                     .date = *status.date,
                     .dating = dating_of(status),
                     .latency = status.latency,
                     .feed = status.feed,
                     .self = node_id(status.name),
                     .role = status.role});
}

bool DroppedFeeds::has(const std::string& feed) const {
  return std::ranges::count(closed_, feed, &Viewpoint::feed) > 0;
}

std::vector<Inbox> DroppedFeeds::take(LocalTime now) {
  std::vector<Inbox> inboxes;
  if (now < look_at_) return inboxes;
  look_at_ = now + kLookEvery;
  for (const Viewpoint& then : closed_) {
    if (host_.feed(then.feed) != nullptr) continue;
    std::vector<Parcel> parcels = host_.take_parcels(then.feed);
    // If the feed has gone to another source, it is for that one to say what the edges are to send.
    if (parcels.empty() || !is_out_of_plan(host_.control().table().get(), then.feed)) continue;
    Viewpoint here = then;
    here.now = now;
    here.date += now - then.now;
    here.roll = roll_of(host_, here.feed, here.date);
    inboxes.push_back({.viewpoint = std::move(here),
                       .parcels = std::move(parcels),
                       .credentials = host_.links().credentials().for_feed(then.feed),
                       .is_closed = true});
  }
  return inboxes;
}

void DroppedFeeds::run(LocalTime now, const Errand& errand) {
  if (const auto* parcel = std::get_if<Parcel>(&errand))
    host_.links().send(now, parcel->via, encode_message(HostMessage::kParcel, *parcel));
}

}  // namespace lockstep
