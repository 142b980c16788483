#include "core/tree/directory.h"

#include <set>

namespace lockstep {
namespace {

constexpr size_t kMaxServers = 1000;
/// Leaves room for the source's certificate and signature.
constexpr size_t kPageBytes = 662;
/// As many versions as fit in a request. Pages beyond are sent every time.
constexpr size_t kMostPagesNamed = 128;
constexpr Duration kForgetAfter = 10min;
/// Longer than a link with several paths is ever silent while it works.
constexpr Duration kSilence = 3s;

/// Lists a server at its lines' addresses, and first at the one where it was seen if that is none
/// of them, as behind a NAT. So the list stays the same when its messages move to another line.
Router::Server with_lines(Router::Server server, std::vector<Address> lines) {
  if (lines.size() > kMaxLines) return server;
  std::erase_if(lines, [&](const Address& line) { return !is_worth_trying(line, server.address); });
  if (std::ranges::count(lines, server.address) > 0) {
    server.address = lines.front();
    lines.erase(lines.begin());
  }
  server.other_addresses = std::move(lines);
  return server;
}

std::uint64_t checksum_of(const auto& pages) {
  std::uint64_t sum = 0;
  for (const auto& [number, page] : pages) {
    sum += mix(mix(number) + page.body.version.time_since_epoch().count());
  }
  return sum;
}

/// `pages` is not empty.
const DirectoryPage& newest_of(const auto& pages) {
  const auto version = [](const auto& entry) { return entry.second.body.version; };
  return std::ranges::max_element(pages, {}, version)->second.body;
}

}  // namespace

std::vector<Address> addresses_of(const std::vector<LineSettings>& lines) {
  std::vector<Address> addresses;
  for (const LineSettings& line : lines) {
    if (line.address) addresses.push_back(*line.address);
  }
  return addresses;
}

std::uint32_t stated_kbps(std::optional<double> host_bps, const std::vector<LineSettings>& lines) {
  double bps = 0;
  for (const LineSettings& line : lines) bps += line.uplink_bps.value_or(HUGE_VAL);
  const double kbps = std::min(bps, host_bps.value_or(HUGE_VAL)) / 1e3;
  return kbps < UINT32_MAX ? static_cast<std::uint32_t>(kbps) : 0;
}

Directory::Directory(TreeContext& context, std::optional<Address> public_address)
    : context_(context), public_address_(public_address) {}

const Router::Server* Directory::find(NodeId id) const {
  const auto server = std::ranges::lower_bound(servers_, id, {}, &Router::Server::id);
  return server != servers_.end() && server->id == id ? &*server : nullptr;
}

size_t Directory::relay_count() const {
  return static_cast<size_t>(std::ranges::count(servers_, Role::kRelay, &Router::Server::role));
}

void Directory::list(LocalTime now, Router::Server server) {
  if (server.region.size() > kMaxNameBytes) return;
  const NodeId id = server.id;
  const auto place = std::ranges::lower_bound(servers_, id, {}, &Router::Server::id);
  if (place != servers_.end() && place->id == id) {
    changed_ = changed_ || Router::Server::fields(*place) != Router::Server::fields(server);
    *place = std::move(server);
  } else if (servers_.size() < kMaxServers) {
    servers_.insert(place, std::move(server));
    changed_ = true;
  } else {
    return;
  }
  confirmed_at_[id] = now;
}

void Directory::dial(LocalTime now, NodeId id, Urgency urgency) const {
  const Router::Server* server = find(id);
  if (server == nullptr) return;
  const Peer* peer = context_.links.find(id);
  if (!server->other_addresses.empty() && peer != nullptr && now < peer->last_heard + kSilence) {
    // The link opens its other paths itself, without more handshakes.
    context_.links.dial(now, peer->address, urgency);
    return;
  }
  context_.links.dial(now, server->address, urgency);
  for (const Address& address : server->other_addresses) context_.links.dial(now, address, urgency);
}

void Directory::note(LocalTime now, const Peer& peer) {
  if (peer.role() != Role::kEdge && find(peer.id) == nullptr) {
    list(now, {peer.id, peer.role(), peer.region, peer.address});
  }
}

void Directory::handle_version(LocalTime now, NodeId from, FeedTime version) {
  // Any server can claim a newer list, so each leaves the others a turn.
  const Duration pause = (pages_.empty() ? 50ms : 500ms) * (from == asked_ ? 2 : 1);
  if (version <= version_ || now < asked_at_ + pause || context_.leading) return;
  DirectoryRequest request{version_};
  for (const auto& [number, page] : incoming_) {
    if (number >= kMostPagesNamed) break;
    request.pages.resize(number);
    request.pages.push_back(page.body.version);
  }
  context_.send(now, from, TreeMessage::kAskDirectory, request);
  asked_ = from;
  asked_at_ = now;
}

void Directory::handle_request(LocalTime now, NodeId from, const DirectoryRequest& request) {
  if (request.version >= version_) return;
  // The newest go first: only they can show the asker that the others are of a newer edition.
  for (const bool is_newest : {true, false}) {
    for (const auto& [number, page] : pages_) {
      const bool has_it =
          number < request.pages.size() && request.pages[number] == page.body.version;
      if (!has_it && is_newest == (page.body.version == version_)) {
        context_.send(now, from, TreeMessage::kDirectoryPage, page);
      }
    }
  }
}

void Directory::handle_page(const Signed<DirectoryPage>& page) {
  const DirectoryPage& body = page.body;
  const DirectoryPage* newest = incoming_.empty() ? nullptr : &newest_of(incoming_);
  const bool fits =
      newest != nullptr && newest->edition == body.edition && newest->source == body.source;
  const auto held = incoming_.find(body.page);
  const bool is_news = fits ? held == incoming_.end() || body.version > held->second.body.version
                            : newest == nullptr || body.version > newest->version;
  if (context_.leading || !is_news || !is_source_of_feed(body.source, context_.links) ||
      !page.is_by(body.source.key)) {
    return;
  }
  if (!fits) incoming_.clear();
  incoming_.insert_or_assign(body.page, page);
  if (newest_of(incoming_).checksum != checksum_of(incoming_)) return;

  pages_ = incoming_;
  version_ = newest_of(pages_).version;
  // Those that we are linked to stay: the list may be older than they are.
  std::erase_if(servers_, [&](const auto& server) { return !context_.links.find(server.id); });
  shortlist_.clear();
  for (const auto& [number, received] : pages_) {
    const std::vector<Router::Server>& servers = received.body.servers;
    for (const Router::Server& server : servers) list(kLongAgo, server);
    for (const size_t place : received.body.shortlisted) {
      if (place < servers.size()) shortlist_.push_back(servers[place].id);
    }
  }
  std::ranges::sort(shortlist_);
  confirmed_at_.clear();
}

void Directory::handle_announcement(LocalTime now, const Sender& sender,
                                    const Announcement& announcement) {
  if (sender.role == Role::kEdge) return;
  // A link is better evidence than another relay's word.
  const Peer* peer = context_.links.find(sender.id);
  const Address seen_at = peer != nullptr ? peer->address : sender.address;
  list(now, with_lines({sender.id, sender.role, announcement.region,
                        announcement.public_address.value_or(seen_at)},
                       announcement.line_addresses));
  if (sender.role == Role::kRelay && find(sender.id) != nullptr)
    shortlister_.hear(now, sender.id, announcement.relay);

  if (announcement.source_address && find(sender.id) != nullptr) {
    auto& [address, said_at] = reached_at_[sender.id];
    if (address != *announcement.source_address) recount_at_ = now;
    address = *announcement.source_address;
    said_at = now;
  }
  if (now < recount_at_) return;
  recount_at_ = now + 1s;
  if (const std::optional<Address> own = public_address_ ? public_address_ : most_reached_at(now)) {
    list(now, with_lines({context_.self, context_.role, context_.region, *own},
                         addresses_of(context_.links.lines())));
  }
}

std::optional<Address> Directory::most_reached_at(LocalTime now) {
  std::erase_if(reached_at_, [now](const auto& entry) { return now > entry.second.second + 5s; });
  std::map<Address, double> votes;
  for (const auto& [relay, word] : reached_at_) ++votes[word.first];
  if (votes.empty()) return std::nullopt;
  // A tie changes nothing.
  if (const Router::Server* listed = find(context_.self)) votes[listed->address] += 0.5;
  return std::ranges::max_element(votes, {}, [](const auto& entry) { return entry.second; })->first;
}

void Directory::forget_version() {
  version_ = {};
  pages_.clear();
  incoming_.clear();
  has_own_edition_ = false;
}

double Directory::feed_bps() const {
  return context_.feed.has_epoch() ? context_.feed.beacon().full_bps() : 0;
}

void Directory::add_loads(RelayLoads& loads) const {
  shortlister_.add_loads(shortlist_, feed_bps(), loads);
}

void Directory::review_shortlist(LocalTime now, RelayLoads& loads) {
  if (!context_.leading) return shortlister_.stand_by(now);
  const std::vector<NodeId> before = shortlist_;
  shortlister_.review(now, {servers_, context_.policy, context_.region, feed_bps()}, shortlist_,
                      loads);
  changed_ |= shortlist_ != before;
}

void Directory::tick(LocalTime now, Router& router, const std::optional<RelayState>& own) {
  if (context_.leading) return publish(now);
  has_own_edition_ = false;
  const bool has_edges = own && own->work && !own->work->takers.empty();
  // Until the source knows, its first edges wake backups of their own.
  if (!std::exchange(had_edges_, has_edges) && has_edges) next_announcement_ = now;
  if (context_.is_server() && router.parent() && now >= next_announcement_) {
    Announcement announcement{.region = context_.region,
                              .public_address = public_address_,
                              .line_addresses = addresses_of(context_.links.lines()),
                              .relay = own};
    const Certificate* leader = router.leader();
    const Peer* source = leader != nullptr ? context_.links.find(leader->id()) : nullptr;
    if (source != nullptr) announcement.source_address = source->address;
    router.send_to_source(now, encode_message(TreeMessage::kAnnounce, announcement));
    // With no hello beside them, one that is lost would take this relay off the short list.
    const bool is_cut_off = source == nullptr || now > source->last_heard + 500ms;
    next_announcement_ = now + (own && own->work && is_cut_off ? 400ms : 1s);
  }
}

void Directory::publish(LocalTime now) {
  if (now < next_publication_) return;
  next_publication_ = now + 300ms;
  std::erase_if(servers_, [&](const Router::Server& server) {
    const auto confirmed = confirmed_at_.try_emplace(server.id, now).first;
    if (now < confirmed->second + kForgetAfter) return false;
    confirmed_at_.erase(confirmed);
    return changed_ = true;
  });
  const Credentials& credentials = context_.links.credentials();
  has_own_edition_ = has_own_edition_ && newest_of(pages_).source == credentials.certificate;
  if (!std::exchange(changed_, false) && has_own_edition_) return;

  const FeedTime version = std::max(version_ + 1ns, context_.clock.to_feed(now));
  const FeedTime edition = has_own_edition_ ? newest_of(pages_).edition : version;
  if (!std::exchange(has_own_edition_, true)) pages_.clear();
  for (std::uint8_t number = 0; std::vector<Router::Server> & servers : lay_out()) {
    const auto [page, is_new] = pages_.try_emplace(number);
    std::vector<std::uint8_t> shortlisted = shortlisted_among(servers);
    if (is_new || encode(page->second.body.servers) != encode(servers) ||
        page->second.body.shortlisted != shortlisted) {
      page->second.body = {version,
                           edition,
                           0,
                           number,
                           std::move(servers),
                           credentials.certificate,
                           std::move(shortlisted)};
      version_ = version;
    }
    ++number;
  }
  const SigningKey key = credentials.signing_key();
  const std::uint64_t checksum = checksum_of(pages_);
  for (auto& [number, page] : pages_) {
    if (page.body.version != version) continue;
    page.body.checksum = checksum;
    page = Signed<DirectoryPage>::by(key, page.body);
  }
  incoming_ = pages_;
}

std::vector<std::uint8_t> Directory::shortlisted_among(
    std::span<const Router::Server> servers) const {
  std::vector<std::uint8_t> places;
  for (size_t place = 0; place < servers.size(); ++place) {
    if (shortlists(servers[place].id)) places.push_back(static_cast<std::uint8_t>(place));
  }
  return places;
}

std::vector<std::vector<Router::Server>> Directory::lay_out() const {
  std::vector<std::vector<Router::Server>> pages(std::max<size_t>(pages_.size(), 1));
  std::vector<size_t> bytes(pages.size());
  const auto add = [&](size_t number, const Router::Server& server) {
    if (bytes[number] > kPageBytes) return false;
    // It may need a byte among the shortlisted too.
    bytes[number] += listed_bytes(server) + 1;
    pages[number].push_back(server);
    return true;
  };
  std::set<NodeId> placed;
  for (const auto& [number, page] : pages_) {
    for (const Router::Server& listed : page.body.servers) {
      const Router::Server* server = find(listed.id);
      if (server != nullptr && add(number, *server)) placed.insert(server->id);
    }
  }
  for (size_t number = 0; const Router::Server& server : servers_) {
    while (!placed.contains(server.id) && !add(number, server)) {
      pages.resize(std::max(pages.size(), ++number + 1));
      bytes.resize(pages.size());
    }
  }
  return pages;
}

}  // namespace lockstep
