#include "core/telemetry/shared_log.h"

#include "core/base/message.h"
#include "core/link/router.h"

namespace lockstep {
namespace {

/// The rest of a routed message is for the page's numbers.
constexpr size_t kPageBytes = kRoutedMessageBytes - 48;
/// How far past a page that is lost the copying goes on.
constexpr std::uint64_t kWindow = 1024;
/// Longer than a round trip between two sources.
constexpr Duration kAskAgainAfter = 700ms;
constexpr Duration kTellEvery = 500ms;
constexpr Duration kGoneAfter = 6s;

}  // namespace

void SharedLog::append(const NodeEntry& named, LogId origin) {
  const Bytes encoded = encode_body(named);
  if (!is_last_open_ || pages_.back().origin != origin ||
      pages_.back().bytes.size() + encoded.size() > kPageBytes) {
    if (!pages_.empty()) pages_.back().bytes.shrink_to_fit();
    pages_.push_back({origin});
    is_last_open_ = true;
  }
  Writer(pages_.back().bytes).raw(encoded);
  for (bytes_ += encoded.size(); bytes_ > kMaxLogBytes; ++begin_) {
    bytes_ -= pages_.front().bytes.size();
    pages_.pop_front();
  }
}

void SharedLog::take_state(LocalTime now, NodeId source, const LogState& state,
                           std::vector<Bytes>& pages) {
  Copy& copy = copies_[source];
  if (copy.log != state.log) copy = {.log = state.log};
  copy.heard_at = now;
  copy.next = std::max(copy.next, state.begin);
  copy.end = std::max(copy.end, state.end);
  if (state.other_log != id_) return;

  std::uint64_t reached = begin_;
  for (const std::uint64_t first : state.wanted) {
    if (first < reached || first >= end() - (is_last_open_ ? 1 : 0)) continue;
    const auto is_its_own = [&](std::uint64_t page) {
      return pages_[page - begin_].origin == state.log;
    };
    reached = first + 1;
    while (is_its_own(first) && reached < end() && is_its_own(reached)) ++reached;
    const Page& page = is_its_own(first) ? Page{} : pages_[first - begin_];
    pages.push_back(
        encode_message(TelemetryMessage::kLogPage, LogPage{id_, first, reached, page.bytes}));
  }
}

std::vector<NodeEntry> SharedLog::take_page(NodeId source, LogPage page) {
  const auto found = copies_.find(source);
  if (found == copies_.end() || found->second.log != page.log) return {};
  Copy& copy = found->second;
  if (copy.asked_at.erase(page.first) > 0) copy.early.emplace(page.first, std::move(page));
  std::vector<NodeEntry> entries;
  while (!copy.early.empty() && copy.early.begin()->first <= copy.next) {
    const LogPage next = std::move(copy.early.extract(copy.early.begin()).mapped());
    copy.next = std::max(copy.next, next.end);
    ByteView rest = next.entries;
    while (auto entry = take_body<NodeEntry>(rest)) entries.push_back(*std::move(entry));
  }
  return entries;
}

std::optional<LogState> SharedLog::state_for(LocalTime now, NodeId source, size_t most_pages) {
  Copy& copy = copies_[source];
  LogState state{id_, begin_, end(), copy.log, {}, age_};
  copy.asked_at.erase(copy.asked_at.begin(), copy.asked_at.lower_bound(copy.next));
  for (std::uint64_t page = copy.next;
       page < copy.end && page - copy.next < kWindow && state.wanted.size() < most_pages; ++page) {
    if (const auto early = copy.early.find(page); early != copy.early.end()) {
      page = std::max(page + 1, early->second.end) - 1;
    } else if (LocalTime& asked_at = copy.asked_at.try_emplace(page, kLongAgo).first->second;
               now >= asked_at + kAskAgainAfter) {
      asked_at = now;
      state.wanted.push_back(page);
    }
  }
  if (state.wanted.empty() && copy.told_end == state.end && now < copy.told_at + kTellEvery) {
    return std::nullopt;
  }
  is_last_open_ = false;
  copy.told_at = now;
  copy.told_end = state.end;
  return state;
}

std::vector<NodeId> SharedLog::others(LocalTime now) const {
  std::vector<NodeId> sources;
  for (const auto& [source, copy] : copies_) {
    if (now < copy.heard_at + kGoneAfter) sources.push_back(source);
  }
  return sources;
}

}  // namespace lockstep
