#include "core/host/memory.h"

#include <map>

#include "core/host/messages.h"
#include "core/marks/numbering.h"

namespace lockstep {
namespace {

constexpr Duration kReviewEvery = 1s;
constexpr Duration kOldestEpoch = 60s;
/// With a `join` address, as many as a node dials in two rounds.
constexpr size_t kMaxServers = 11;

/// A restarted source leaps less than half of RTP's 16-bit count, and must get above what was sent.
constexpr DatagramNumber kMostDatagramsUnsaved = 8192;

/// Only numbers that rise with the time can be worked out from older ones.
bool numbers_foretell(ByteView old_news, ByteView fresh_news) {
  const std::optional<Numbering> old = decode_body<Numbering>(old_news);
  const std::optional<Numbering> fresh = decode_body<Numbering>(fresh_news);
  if (!old || !fresh) return !fresh;
  const auto leaps = [](const Marks& marks) {
    return std::tuple(marks.tag, marks.discontinuities, marks.target_seconds);
  };
  return leaps(old->marks) == leaps(fresh->marks) &&
         fresh->counts.datagrams < old->counts.datagrams + kMostDatagramsUnsaved;
}

/// A source that restarts works out from the date how far its epoch had come since the beacon that
/// it kept. So that beacon need not be fresh, but only for as long as this would come out right.
bool foretells(const Beacon& old, const Beacon& fresh) {
  const Duration age = fresh.time - old.time;
  return old.epoch == fresh.epoch && old.input == fresh.input &&
         old.lacks_keyframes == fresh.lacks_keyframes && age < kOldestEpoch &&
         fresh.next_frame <=
             old.next_frame + frames_in(age + kReviewEvery, old.frames_per_second) &&
         numbers_foretell(old.numbers, fresh.numbers);
}

}  // namespace

void Memory::restore(ByteView saved) {
  kept_ = from_stored(saved);
  // They leave the disk at once, as this run may play on and then be killed.
  bookmarks_ = std::exchange(kept_.bookmarks, {});
  is_unsaved_ = is_unsaved_ || !bookmarks_.empty();
}

void Memory::note_stop(const OpenFeeds& feeds) {
  for (const auto& [name, feed] : feeds) {
    // The next start takes this beacon's date for the time since which no source has led.
    const SignedEpoch* last = feed->node.signed_epoch();
    const auto kept = std::ranges::find(kept_.feeds, name, &Feed::name);
    if (last != nullptr && kept != kept_.feeds.end()) {
      kept->signed_epoch = *last;
      is_unsaved_ = true;
    }
    if (const auto bookmark = feed->node.bookmark()) {
      kept_.bookmarks[name] = *bookmark;
      is_unsaved_ = true;
    }
  }
}

std::optional<Bookmark> Memory::take_bookmark(const std::string& feed) {
  const auto held = bookmarks_.extract(feed);
  return held ? std::optional(held.mapped()) : std::nullopt;
}

std::optional<Bytes> Memory::take_unsaved() {
  if (!std::exchange(is_unsaved_, false)) return std::nullopt;
  ++taken_;
  return to_stored(kept_);
}

bool Memory::review(LocalTime now, const Certificate& own, const OpenFeeds& feeds) {
  if (now < next_review_) return false;
  next_review_ = now + kReviewEvery;

  // Relays come before sources, and in an order of each host's own, to spread a mass restart.
  std::map<std::pair<bool, std::uint64_t>, Address> ranked;
  for (const auto& [name, feed] : feeds) {
    Node& node = feed->node;
    if (own.role == Role::kSource) review_epoch(node);
    if (node.signed_epoch() == nullptr) continue;
    for (const Router::Server& server : node.router().servers()) {
      if (server.id == own.id()) continue;
      const auto rank = mix(static_cast<std::uint64_t>(server.id) ^ stable_hash(own.name));
      ranked[{server.role == Role::kSource, rank}] = server.address;
    }
  }
  std::vector<Address> servers;
  for (const auto& [rank, address] : ranked) {
    if (servers.size() < kMaxServers) servers.push_back(address);
  }
  if (servers.empty() || servers == kept_.servers) return false;
  kept_.servers = std::move(servers);
  is_unsaved_ = true;
  return true;
}

std::uint64_t Memory::keep_papers(const std::string& feed, Bytes papers) {
  kept_.papers[feed] = std::move(papers);
  is_unsaved_ = true;
  return taken_ + 1;
}

void Memory::bound_papers(const std::function<bool(const std::string& feed)>& is_in_use) {
  if (kept_.papers.size() > 2 * kMaxFeeds)
    std::erase_if(kept_.papers, [&](const auto& entry) { return !is_in_use(entry.first); });
}

const Bytes* Memory::papers_of(const std::string& feed) const {
  const auto found = kept_.papers.find(feed);
  return found == kept_.papers.end() ? nullptr : &found->second;
}

void Memory::review_epoch(const Node& node) {
  const SignedEpoch* signed_epoch = node.signed_epoch();
  if (signed_epoch == nullptr) return;
  const SignedEpoch* old = epoch_of(node.feed());
  if (old != nullptr && foretells(old->beacon.body, signed_epoch->beacon.body)) return;
  std::erase_if(kept_.feeds, [&](const Feed& feed) { return feed.name == node.feed(); });
  if (kept_.feeds.size() >= kMaxFeeds) kept_.feeds.erase(kept_.feeds.begin());
  kept_.feeds.push_back({node.feed(), *signed_epoch});
  is_unsaved_ = true;
}

const SignedEpoch* Memory::epoch_of(std::string_view feed) const {
  const auto found = std::ranges::find(kept_.feeds, feed, &Feed::name);
  return found == kept_.feeds.end() ? nullptr : &found->signed_epoch;
}

}  // namespace lockstep
