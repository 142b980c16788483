#include "core/tree/directory.h"

namespace lockstep {
namespace {

constexpr size_t kMaxServers = 1000;
/// Leaves room for the source's certificate and signature.
constexpr size_t kPageBytes = 680;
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

}  // namespace

std::vector<Address> addresses_of(const std::vector<LineSettings>& lines) {
  std::vector<Address> addresses;
  for (const LineSettings& line : lines) {
    if (line.address) addresses.push_back(*line.address);
  }
  return addresses;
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
  context_.send(now, from, TreeMessage::kAskDirectory, version_);
  asked_ = from;
  asked_at_ = now;
}

void Directory::handle_request(LocalTime now, NodeId from, FeedTime their_version) {
  if (their_version >= version_) return;
  for (const auto& page : pages_) context_.send(now, from, TreeMessage::kDirectoryPage, page);
}

void Directory::handle_page(const Signed<DirectoryPage>& page) {
  const DirectoryPage& body = page.body;
  const FeedTime collecting = incoming_.empty() ? version_ : incoming_.begin()->second.body.version;
  if (context_.leading || body.version <= version_ || body.version < collecting ||
      body.page >= body.pages || !is_source_of_feed(body.source, context_.links) ||
      !page.is_by(body.source.key)) {
    return;
  }
  if (body.version > collecting) incoming_.clear();
  incoming_.insert_or_assign(body.page, page);
  if (incoming_.size() < body.pages) return;

  version_ = body.version;
  pages_.clear();
  // Those that we are linked to stay: the list may be older than they are.
  std::erase_if(servers_, [&](const auto& server) { return !context_.links.find(server.id); });
  for (auto& [number, received] : std::exchange(incoming_, {})) {
    for (const Router::Server& server : received.body.servers) list(kLongAgo, server);
    pages_.push_back(std::move(received));
  }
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

  if (announcement.source_address && find(sender.id) != nullptr) {
    reached_at_[sender.id] = {*announcement.source_address, now};
  }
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
  changed_ = true;
}

void Directory::tick(LocalTime now, Router& router) {
  if (context_.leading) {
    publish(now);
  } else if (context_.is_server() && router.parent() && now >= next_announcement_) {
    Announcement announcement{.region = context_.region,
                              .public_address = public_address_,
                              .line_addresses = addresses_of(context_.links.lines())};
    const Certificate* leader = router.leader();
    if (const Peer* source = leader != nullptr ? context_.links.find(leader->id()) : nullptr) {
      announcement.source_address = source->address;
    }
    router.send_to_source(now, encode(TreeMessage::kAnnounce, announcement));
    next_announcement_ = now + 1s;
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
  if (!changed_ && !pages_.empty() && pages_.front().body.source == credentials.certificate) return;
  changed_ = false;

  version_ = std::max(version_ + 1ns, context_.clock.to_feed(now));
  const DirectoryPage blank{.version = version_, .source = credentials.certificate};
  std::vector<DirectoryPage> pages{blank};
  for (const Router::Server& server : servers_) {
    if (encode(pages.back().servers).size() > kPageBytes) pages.push_back(blank);
    pages.back().servers.push_back(server);
  }
  pages_.clear();
  const SigningKey key = credentials.signing_key();
  for (DirectoryPage& page : pages) {
    page.page = static_cast<std::uint8_t>(pages_.size());
    page.pages = static_cast<std::uint8_t>(pages.size());
    pages_.push_back(Signed<DirectoryPage>::by(key, std::move(page)));
  }
}

}  // namespace lockstep
