#include "app/record/report_rows.h"

#include <algorithm>

namespace lockstep {

AsRun* ReportRows::run_of_feed(const std::string& feed) {
  const UtcTime end = match_ ? match_->end_on(feed) : span_.to;
  return end > span_.from ? &runs_.try_emplace(end, span_.from, end).first->second : nullptr;
}

void ReportRows::add(const NodeEntry& named, bool first_hand) {
  if (AsRun* run = run_of_feed(named.feed)) run->add(named, first_hand);
  if (!match_) return;
  match_->prove_by(named);
  // What the feed has aired is past, even if this machine's date has yet to get there.
  const Entry& entry = named.entry;
  if (named.role == Role::kSource && entry.kind == kOnAirEntry && entry.from < span_.to + 1min)
    now_ = std::max(now_, entry.to);
}

std::vector<SiteReport> ReportRows::sites() {
  if (match_) {
    if (!match_->is_period_proven)
      throw std::runtime_error("the times of that match are only in a file that cannot be trusted");
    for (const auto& [feed, left] : match_->feeds) {
      if (AsRun* run = run_of_feed(feed)) run->expect_match(feed);
    }
  }
  std::vector<SiteReport> all;
  for (auto& [end, run] : runs_) std::ranges::move(run.sites(now_), std::back_inserter(all));
  std::ranges::stable_sort(all, {}, &SiteReport::feed);
  std::erase_if(
      all, [&](const SiteReport& site) { return match_ && !match_->feeds.contains(site.feed); });
  return all;
}

std::vector<std::string> ReportRows::remarks(const std::vector<SiteReport>& sites) const {
  std::vector<std::string> all;
  for (const auto& [end, run] : runs_)
    std::ranges::move(run.remarks(sites), std::back_inserter(all));
  if (match_ && !is_all_recorded())
    all.emplace_back(
        "The match is not over, or not yet all recorded; the rest counts as not played.");
  return all;
}

}  // namespace lockstep
