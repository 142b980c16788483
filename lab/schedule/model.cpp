#include "lab/schedule/model.h"

#include <algorithm>

namespace lockstep::lab::model {
namespace {

constexpr std::int64_t kSecondUs = 1'000'000;
/// The old feed plays until so long before the new one's keyframe is due.
constexpr std::int64_t kClearanceUs = 8'000;
constexpr Second kLeastNoticeOfSwitch = 3;

}  // namespace

Site::Site(std::vector<std::string> feeds, const std::string& first_feed)
    : feeds_(std::move(feeds)) {
  if (!first_feed.empty()) put_on(first_feed, "", true);
}

void Site::plan(const std::string& name, const Match& match) {
  note_expected();
  matches_[name] = match;
}

void Site::drop(const std::string& match) {
  note_expected();
  matches_.erase(match);
  bought_.erase(match);
}

void Site::buy(const std::string& match) {
  note_expected();
  bought_.insert(match);
}

void Site::withdraw_match(const std::string& match) {
  note_expected();
  bought_.erase(match);
}

void Site::grant(const std::string& feed, Second from, Second until) {
  note_expected();
  grants_.push_back({feed, from, until});
}

void Site::withdraw_feed(const std::string& feed) {
  note_expected();
  for (const auto& [name, match] : matches_) {
    if (!match.feeds.contains(feed) || bought_.erase(name) == 0) continue;
    for (const std::string& other : match.feeds)
      grants_.push_back({other, match.from - kNotice, end_of(match)});
  }
  std::erase_if(grants_, [&](const Grant& grant) { return grant.feed == feed; });
}

bool Site::extend(const std::string& name, Second more) {
  Match& match = matches_.at(name);
  const Second end = end_of(match);
  if ((match.until == kEndless && end > now_) || end + more <= now_) return false;
  if (end <= now_) match.back_at = now_ + kNotice;
  match.until = end + more;
  return true;
}

bool Site::end(const std::string& name) {
  Match& match = matches_.at(name);
  if (now_ < match.from || now_ >= end_of(match)) return false;
  match.until = now_;
  return true;
}

bool Site::book_switch(const std::string& feed, Second at) {
  if (at < now_ + kLeastNoticeOfSwitch || !has_right(feed, at)) return false;
  switches_[at] = feed;
  return true;
}

bool Site::cancel_switches(const std::string& feed) {
  return std::erase_if(switches_, [&](const auto& order) {
           return order.second == feed && order.first >= now_ + kLeastNoticeOfSwitch;
         }) > 0;
}

Second Site::end_of(const Match& match) const {
  if (match.until != kEndless) return match.until;
  Second end = kEndless;
  for (const auto& [name, next] : matches_) {
    const auto is_shared = [&](const std::string& feed) { return match.feeds.contains(feed); };
    if (next.from > match.from && std::ranges::any_of(next.feeds, is_shared))
      end = std::min(end, next.from);
  }
  return end;
}

bool Site::is_granted(const std::string& feed, Second at) const {
  return std::ranges::any_of(grants_, [&](const Grant& grant) {
    return grant.feed == feed && grant.from <= at && at < grant.until;
  });
}

bool Site::has_right(const std::string& feed, Second at) const {
  return is_granted(feed, at) || std::ranges::any_of(bought_, [&](const std::string& name) {
           const Match& match = matches_.at(name);
           return match.feeds.contains(feed) && match.from - kNotice <= at && at < end_of(match);
         });
}

void Site::note_expected() {
  // The orders of one second are one change.
  if (expected_.contains(now_ + kNotice - 1)) return;
  for (auto& [name, match] : matches_) {
    if (end_of(match) <= now_) match.until = end_of(match);
  }
  Site unchanged = *this;
  for (; unchanged.now_ < now_ + kNotice; ++unchanged.now_) {
    unchanged.review_showings();
    if (unchanged.now_ == now_) showings_ = unchanged.showings_;
    std::set<std::string>& feeds = expected_[unchanged.now_] = {};
    for (const auto& [match, feed] : unchanged.showings_) feeds.insert(feed);
  }
}

void Site::review_showings() {
  std::set<Showing> showings;
  for (const auto& [name, match] : matches_) {
    if (now_ < std::max(match.from, match.back_at) || now_ >= end_of(match)) continue;
    for (const std::string& feed : match.feeds) {
      bool has_feed = true;
      for (Second at = std::max(now_ - kNotice, match.from); at <= now_; ++at)
        has_feed &= is_granted(feed, at);
      const bool is_ready = showings_.contains({name, feed}) || !expected_.contains(now_) ||
                            expected_.at(now_).contains(feed);
      if (is_ready && (has_feed || bought_.contains(name))) showings.insert({name, feed});
    }
  }
  showings_ = showings;
}

void Site::end_turns() {
  for (size_t index = 0; index < turns_.size(); ++index) {
    Turn& turn = turns_[index];
    const std::string& match = ends_with_[index];
    if (match.empty() ? !has_right(turn.feed, now_) : !showings_.contains({match, turn.feed}))
      turn.until = std::min(turn.until, now_);
  }
}

std::vector<Site::Showing> Site::claims() const {
  std::vector<Showing> claims;
  std::ranges::copy_if(showings_, std::back_inserter(claims), [this](const Showing& one) {
    const Second from = matches_.at(one.first).from;
    return from > blackout_.at || one.second == blackout_.feed ||
           waiting_.contains({from, one.second});
  });
  std::ranges::stable_sort(claims, {}, [this](const Showing& one) {
    return std::pair(matches_.at(one.first).from, std::ranges::find(feeds_, one.second));
  });
  return claims;
}

void Site::put_on(const std::string& feed, const std::string& match, bool is_new) {
  const bool stays = !turns_.empty() && turns_.back().feed == feed && turns_.back().until >= now_;
  if (stays) {
    turns_.back().until = kEndless;
    ends_with_.back() = match;
  }
  if (stays && !is_new) return;
  if (now_ > 0 && now_ < drawn_since_.at(feed) + kNotice) hasty_.push_back(now_);
  turns_.push_back({now_, feed});
  ends_with_.push_back(match);
}

Site::Waiting Site::waiting_beside(const std::string& feed) const {
  Waiting waiting;
  if (std::ranges::count(showings_, feed, &Showing::second) == 0) return waiting;
  for (const auto& [match, its_feed] : claims()) {
    if (match != on_ && its_feed != feed) waiting.emplace(matches_.at(match).from, its_feed);
  }
  return waiting;
}

void Site::obey_switch(const std::string& feed) {
  switch_ = {now_, feed};
  if (on_.empty() && showings_.contains({left_, feed})) {
    blackout_ = blackout_before_leaving_;
    waiting_ = waiting_before_leaving_;
    left_.clear();
  } else if (!showings_.contains({on_, feed}) || turns_.back().feed != feed) {
    if (!on_.empty()) std::tie(left_, blackout_before_leaving_) = std::tie(on_, blackout_);
    if (!on_.empty()) waiting_before_leaving_ = waiting_;
    waiting_ = waiting_beside(feed);
    blackout_ = *switch_;
  }
  if (has_right(feed, now_)) {
    put_on(feed, "", true);
  } else {
    for (Turn& turn : turns_) turn.until = std::min(turn.until, now_);
  }
}

bool Site::keep_switch() {
  if (!switch_) return false;
  const Turn held = *switch_;
  const bool has_feed = has_right(held.feed, now_);
  bool is_wanted = false;
  on_.clear();
  for (const auto& [match, feed] : showings_) {
    if (feed != held.feed || matches_.at(match).from > held.at) continue;
    if (on_.empty() || matches_.at(match).from < matches_.at(on_).from) on_ = match;
  }
  for (const auto& [match, feed] : claims())
    is_wanted |= matches_.at(match).from > held.at || !has_feed;
  if (on_.empty() && is_wanted) return false;
  if (has_feed && now_ >= drawn_since_.at(held.feed) + kNotice) put_on(held.feed, "", false);
  return true;
}

void Site::follow_matches() {
  switch_.reset();
  left_.clear();
  std::vector<Showing> claims = this->claims();
  if (std::ranges::count(claims, on_, &Showing::first) > 0) {
    std::erase_if(claims, [this](const Showing& one) {
      return one.first != on_ && matches_.at(one.first).back_at != now_;
    });
  }
  on_ = claims.empty() ? "" : claims.front().first;
  if (!claims.empty()) put_on(claims.front().second, on_, false);
}

void Site::tick() {
  for (const std::string& feed : feeds_) {
    drawn_since_.try_emplace(feed, now_);
    if (!has_right(feed, now_)) drawn_since_.erase(feed);
  }
  review_showings();
  end_turns();
  for (Waiting* waiting : {&waiting_, &waiting_before_leaving_}) {
    std::erase_if(*waiting, [this](const auto& one) {
      return std::ranges::none_of(showings_, [&](const Showing& showing) {
        return std::pair(matches_.at(showing.first).from, showing.second) == one;
      });
    });
  }
  if (switches_.contains(now_)) obey_switch(switches_.at(now_));
  if (!keep_switch()) follow_matches();
  ++now_;
}

std::vector<bool> Site::aired(const std::vector<Picture>& pictures) const {
  std::vector<bool> aired(pictures.size());
  // By feed, when the later turns have it off the channel.
  std::map<std::string, std::int64_t> off_at;
  for (const std::string& feed : feeds_) off_at[feed] = INT64_MAX;
  for (size_t left = turns_.size(); left > 0; --left) {
    const Turn& turn = turns_[left - 1];
    std::int64_t takes_over_at = INT64_MAX;
    bool has_begun = false;
    for (size_t index = 0; index < pictures.size(); ++index) {
      const auto& [feed, captured, due, is_key] = pictures[index];
      if (captured < turn.at * kSecondUs || feed != turn.feed) continue;
      has_begun |= is_key;
      takes_over_at = std::min(
          {takes_over_at, has_begun ? due : INT64_MAX, (turn.until * kSecondUs) + due - captured});
      if (captured >= turn.until * kSecondUs) break;
      if (has_begun && due <= off_at.at(feed)) aired[index] = true;
    }
    for (auto& [feed, at] : off_at)
      at = std::min(at, takes_over_at - (feed == turn.feed ? 1 : kClearanceUs));
  }
  return aired;
}

}  // namespace lockstep::lab::model
