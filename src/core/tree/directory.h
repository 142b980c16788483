#pragma once

// The list of a feed's relays and sources, by which one address is enough to join. Servers announce
// themselves to the leading source, which signs the list, so a node can fetch it from any server
// that has a newer one. Each page has its own version, so a node fetches only what has changed.
// The pages also mark the feed's shortlist; see shortlist.h.

#include <map>

#include "core/tree/context.h"
#include "core/tree/shortlist.h"

namespace lockstep {

std::vector<Address> addresses_of(const std::vector<LineSettings>& lines);
/// For RelayState.
std::uint32_t stated_kbps(std::optional<double> host_bps, const std::vector<LineSettings>& lines);

class Directory {
 public:
  Directory(TreeContext& context, std::optional<Address> public_address);

  void set_public_address(const Address& address) { public_address_ = address; }

  /// In order of their ids.
  [[nodiscard]] const std::vector<Router::Server>& servers() const { return servers_; }
  [[nodiscard]] const Router::Server* find(NodeId id) const;
  [[nodiscard]] size_t relay_count() const;
  [[nodiscard]] FeedTime version() const { return version_; }
  /// In order of their ids. It is empty while the leading source has no advice to give.
  [[nodiscard]] const std::vector<NodeId>& shortlist() const { return shortlist_; }
  [[nodiscard]] bool shortlists(NodeId id) const {
    return std::ranges::binary_search(shortlist_, id);
  }

  /// Dials a listed server, at whichever of its addresses answers.
  void dial(LocalTime now, NodeId id, Urgency urgency) const;

  /// A server is linked to us, so it exists whatever the list says.
  void note(LocalTime now, const Peer& peer);
  void handle_version(LocalTime now, NodeId from, FeedTime version);
  void handle_request(LocalTime now, NodeId from, const DirectoryRequest& request);
  void handle_page(const Signed<DirectoryPage>& page);
  void handle_announcement(LocalTime now, const Sender& sender, const Announcement& announcement);
  /// Versions of different timelines do not compare.
  void forget_version();

  /// Announces a server, or at the leading source publishes the list.
  void tick(LocalTime now, Router& router, const std::optional<RelayState>& own = {});

  // A source's host calls the first for all its feeds, and then the second.
  void add_loads(RelayLoads& loads) const;
  void review_shortlist(LocalTime now, RelayLoads& loads);

 private:
  using Pages = std::map<std::uint8_t, Signed<DirectoryPage>>;

  void list(LocalTime now, Router::Server server);
  /// Where most relays say that they reach this source, which cannot see its own address.
  std::optional<Address> most_reached_at(LocalTime now);
  void publish(LocalTime now);
  /// The servers of each page, on the page where they were as far as there is room.
  [[nodiscard]] std::vector<std::vector<Router::Server>> lay_out() const;
  [[nodiscard]] std::vector<std::uint8_t> shortlisted_among(
      std::span<const Router::Server> servers) const;
  [[nodiscard]] double feed_bps() const;

  TreeContext& context_;
  std::optional<Address> public_address_;
  std::vector<Router::Server> servers_;
  std::vector<NodeId> shortlist_;
  Shortlister shortlister_;
  /// What this relay last announced.
  bool had_edges_ = false;
  std::map<NodeId, LocalTime> confirmed_at_;
  std::map<NodeId, std::pair<Address, LocalTime>> reached_at_;
  LocalTime recount_at_ = kLongAgo;
  bool changed_ = false;
  /// The pages are this node's own, and it has led ever since it made them.
  bool has_own_edition_ = false;

  FeedTime version_{};
  /// The last whole list, and the same with the newer pages that have come.
  Pages pages_;
  Pages incoming_;
  NodeId asked_{};
  LocalTime asked_at_ = kLongAgo;
  LocalTime next_announcement_ = kLongAgo;
  LocalTime next_publication_ = kLongAgo;
};

}  // namespace lockstep
