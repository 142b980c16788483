#include "core/host/hellos.h"

#include "core/base/message.h"
#include "core/host/source_date.h"
#include "core/tree/directory.h"

namespace lockstep {
namespace {

constexpr Duration kInterval = 1s;
/// The first may be lost, and feeds wait for it.
constexpr Duration kFirstInterval = 200ms;
/// A relay probes each server that it might turn to more often than this.
constexpr Duration kInTouch = 3s;
constexpr size_t kContactsSent = 8;
constexpr size_t kContactsDialled = 4;

/// At least one, which may be empty.
template <class Item>
std::vector<std::vector<Item>> pages_of(const std::vector<Item>& items) {
  std::vector<std::vector<Item>> pages(1);
  for (const Item& item : items) {
    if (pages.back().size() == kFeedsInOnePacket) pages.emplace_back();
    pages.back().push_back(item);
  }
  return pages;
}

}  // namespace

void Hellos::send(LocalTime now, const NodeSettings& settings, bool is_draining) {
  std::vector<const Peer*> servers = links_.peers();
  std::erase_if(servers, [](const Peer* peer) { return peer->role() == Role::kEdge; });
  for (const Peer* peer : servers) {
    Server& server = servers_[peer->id];
    server.first_sent_at = std::min(server.first_sent_at, now);
    Hello hello{.feeds = feeds_for(now, *peer)};
    const Duration every = now < server.first_sent_at + kInterval ? kFirstInterval : kInterval;
    const bool has_news = hello.feeds.size() > server.feeds_sent;
    server.feeds_sent = hello.feeds.size();
    if (now < server.sent_at + every && !has_news) continue;
    server.sent_at = now;
    if (peer->role() == Role::kSource) {
      hello.keeps_seats = true;
      hello.contacts = contacts_for(*peer, servers);
      hello.date_nearby = median_of(links_.peer_dates(now, peer->id));
      hello.announcement = {
          .region = settings.region,
          .public_address = settings.public_address,
          .source_address = peer->address,
          .line_addresses = addresses_of(links_.lines()),
          .relay = RelayState{stated_kbps(settings.uplink_bps, links_.lines()), is_draining}};
    } else if (role() == Role::kRelay) {
      const auto pages = pages_of(reach_for(peer->id));
      for (size_t number = 0; number < pages.size(); ++number) {
        const ReachPage page{pages[number], static_cast<std::uint8_t>(number),
                             number + 1 < pages.size()};
        links_.send(now, peer->id, encode_message(HostMessage::kReach, page));
      }
    }
    for (std::vector<Hello::Feed>& page : pages_of(hello.feeds)) {
      hello.feeds = std::move(page);
      links_.send(now, peer->id, encode_message(HostMessage::kHello, hello));
    }
  }
}

std::vector<Hello::Feed> Hellos::feeds_for(LocalTime now, const Peer& peer) const {
  std::vector<Hello::Feed> listed;
  for (const auto& [name, feed] : feeds_) {
    // No child chooses a relay that has nothing, so that one cannot wait to be wanted.
    const bool is_only_way = !peer_feeds_.has_publisher(name) && servers_.at(peer.id).reaches(name);
    if (role() == Role::kSource) {
      listed.push_back({feed->view.tag()});
    } else if (peer.role() == Role::kRelay && (feed->node.is_wanted() || is_only_way) &&
               now < feed->view.sent_at(peer.id) + kInTouch) {
      // A relay that is merely being measured wakes no others, or all would have every feed open.
      listed.push_back({feed->view.tag(), to_millis16(now - feed->wanted_at)});
    }
  }
  return listed;
}

std::vector<Hello::Reach> Hellos::reach_for(NodeId peer) const {
  std::map<FeedId, std::uint8_t> nearest;
  for (const std::string& feed : peer_feeds_.published()) nearest[feed_id(feed)] = 0;
  for (const auto& [id, server] : servers_) {
    // The count rises round any loop of relays, so the news of a source that has gone dies out.
    for (const auto& [feed, relays] : server.reach) {
      if (id == peer || relays + 1U >= kMaxDepth) continue;
      std::uint8_t& least = nearest.try_emplace(feed, UINT8_MAX).first->second;
      least = std::min<std::uint8_t>(least, relays + 1);
    }
  }
  std::vector<Hello::Reach> reach;
  for (const auto& [feed, relays] : nearest) reach.push_back({feed, relays});
  std::ranges::sort(reach, {}, &Hello::Reach::relays);
  reach.resize(std::min(reach.size(), kMaxFeeds));
  return reach;
}

bool Hellos::do_all_keep_seats() const {
  return std::ranges::all_of(servers_, [](const auto& entry) { return entry.second.keeps_seats; });
}

bool Hellos::is_in_reach(const std::string& feed) const {
  return std::ranges::any_of(servers_,
                             [&](const auto& entry) { return entry.second.reaches(feed); });
}

std::vector<Hello::Contact> Hellos::contacts_for(const Peer& source,
                                                 std::span<const Peer*> servers) {
  std::vector<Hello::Contact> contacts;
  const size_t first = random_.below(servers.size());
  for (size_t step = 0; step < servers.size() && contacts.size() < kContactsSent; ++step) {
    const Peer& other = *servers[(first + step) % servers.size()];
    if (other.role() == Role::kRelay ||
        (other.id != source.id && peer_feeds_.share_a_feed(source, other))) {
      contacts.push_back({other.id, other.address});
    }
  }
  return contacts;
}

std::vector<UtcTime> Hellos::dates_nearby(LocalTime now) const {
  std::vector<UtcTime> dates;
  for (const auto& [id, server] : servers_) {
    if (server.date_at_zero) dates.push_back(*server.date_at_zero + now.time_since_epoch());
  }
  return dates;
}

void Hellos::receive_reach(const Peer& from, const ReachPage& page) {
  const size_t first = page.number * kFeedsInOnePacket;
  const size_t end = first + page.feeds.size();
  if (role() != Role::kRelay || from.role() != Role::kRelay || end > kMaxFeeds) return;
  std::vector<Hello::Reach>& reach = servers_[from.id].reach;
  // The page before it was lost, and all come again in a second.
  if (first > reach.size()) return;
  reach.resize(page.has_more ? std::max(end, reach.size()) : end);
  std::ranges::copy(page.feeds, std::span(reach).subspan(first).begin());
}

bool Hellos::receive(LocalTime now, const Peer& from, const Hello& hello) {
  if (role() == Role::kEdge || from.role() == Role::kEdge || hello.feeds.size() > kMaxFeeds ||
      !servers_[from.id].received.allow(now)) {
    return false;
  }
  if (role() != Role::kSource) return true;
  servers_[from.id].date_at_zero = hello.date_nearby - now.time_since_epoch();
  servers_[from.id].keeps_seats = hello.keeps_seats;
  size_t dialled = 0;
  for (const Hello::Contact& contact : hello.contacts) {
    if (links_.find(contact.id) == nullptr && ++dialled <= kContactsDialled) {
      links_.dial(now, contact.address, Urgency::kBackground);
    }
  }
  return true;
}

}  // namespace lockstep
