#include "core/telemetry/postings.h"

namespace lockstep {
namespace {

/// The parts of `posting` that a source has watched. After a longer time without a word of theirs,
/// a claim may have been overtaken by one that is lost.
void add_watched(const FeedRecord& feed, const Posting& posting, std::vector<Posting>& postings) {
  std::vector<Span> watched;
  for (const auto* spells : {&feed.on_air, &feed.no_input, &feed.off_air}) {
    for (const FeedRecord::Spell& spell : *spells) {
      if (spell.dating.timeline != posting.dating.timeline) continue;
      const Duration step = spell.dating.step_to(posting.dating);
      watched.push_back(
          {spell.span.from + step - kEntryPeriod, spell.span.to + step + (2 * kEntryPeriod)});
    }
  }
  for (const Span& span : shared_with({posting.span}, joined(std::move(watched), 0s))) {
    postings.push_back({posting.site, span, posting.dating});
  }
}

void repost(const Posting& posting, std::vector<Entry>& from, std::vector<Entry>& to) {
  const auto keep = [](std::vector<Entry>& list, Entry piece) {
    if (piece.frames > 0 || (!piece.counts_frames() && piece.to > piece.from))
      list.push_back(std::move(piece));
  };
  for (Entry& entry : std::exchange(from, {})) {
    const std::optional<Span> span = posting.on(entry.dating);
    if (!span || entry.to <= span->from || entry.from >= span->to) {
      from.push_back(std::move(entry));
    } else if (entry.from >= span->from && entry.to <= span->to) {
      to.push_back(std::move(entry));
    } else {
      keep(from, cut(entry, kAllTime.from, span->from));
      keep(to, cut(entry, span->from, span->to));
      keep(from, cut(entry, span->to, kAllTime.to));
    }
  }
}

void repost(const Posting& posting, HostRecord::Boots& from, HostRecord::Boots& to) {
  for (auto& [id, boot] : from) {
    BootRecord& other = to[id];
    repost(posting, boot.frames.played, other.frames.played);
    repost(posting, boot.frames.gaps, other.frames.gaps);
    repost(posting, boot.stalls, other.stalls);
    const std::optional<Span> span = boot.untold ? posting.on(boot.untold->dating) : std::nullopt;
    if (span && boot.untold->span.from > span->from && boot.untold->span.from <= span->to)
      other.untold = std::exchange(boot.untold, {});
  }
  for (HostRecord::Boots* boots : {&from, &to}) {
    std::erase_if(*boots,
                  [](const auto& boot) { return boot.second.is_empty() && !boot.second.untold; });
  }
}

}  // namespace

std::optional<Span> Posting::on(const Dating& other) const {
  if (other.timeline != dating.timeline) return std::nullopt;
  return Span{span.from + dating.step_to(other), span.to + dating.step_to(other)};
}

std::vector<Posting> postings_away(const FeedRecord& feed, const std::string& host,
                                   const std::string& site) {
  const auto found = feed.claims.find(host);
  const auto is_away = [&](const Entry& claim) {
    return claim.kind == kOwedEntry && !claim.message.empty() && claim.message != site;
  };
  if (found == feed.claims.end() || std::ranges::none_of(found->second, is_away)) return {};
  std::vector<Entry> claims = found->second;
  std::ranges::stable_sort(claims, {}, [&](const Entry& claim) {
    return std::pair(claim.dating.timeline, feed.start_of(claim) - claim.dating.offset);
  });
  std::vector<Posting> all;
  for (const Entry& claim : claims) {
    const bool is_owed = claim.kind == kOwedEntry;
    // The frames that a host plays just after it has come to a site were captured before.
    Posting next{is_owed ? claim.message : "",
                 {feed.start_of(claim) - (is_owed ? claim.latency() : 0s), kAllTime.to},
                 claim.dating};
    if (const auto last = all.empty() ? std::nullopt : all.back().on(next.dating)) {
      if (all.back().site == next.site) continue;
      next.span.from = std::max(next.span.from, last->from);
      all.back().span.to = next.span.from + next.dating.step_to(all.back().dating);
    }
    all.push_back(std::move(next));
  }
  std::vector<Posting> postings;
  for (const Posting& posting : all) {
    if (!posting.site.empty() && posting.site != site) add_watched(feed, posting, postings);
  }
  return postings;
}

void repost(const Posting& posting, HostRecord& from, HostRecord& to) {
  repost(posting, from.boots, to.boots);
  for (auto& [name, boots] : from.outputs) repost(posting, boots, to.outputs[name]);
  for (HostRecord* host : {&from, &to}) {
    std::erase_if(host->outputs, [](const auto& output) { return output.second.empty(); });
  }
}

}  // namespace lockstep
