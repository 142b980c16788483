#include "core/channel/twin_talk.h"

#include <algorithm>

#include "core/base/message.h"

namespace lockstep {
namespace {

using Word = ChannelNumbering::Word;

constexpr Duration kLookEvery = 20ms;
constexpr Duration kRepeatEvery = 1s;
/// News is said again so often and so soon, in case it is lost.
constexpr int kRepeatsOfNews = 2;
constexpr Duration kRepeatNewsAfter = 100ms;
constexpr Duration kSilentAfter = 3s;
/// A host that is cut off plays on for its latency, so a twin that it has heard gets longer.
constexpr Duration kGoneAfter = 30s;
/// Twins' outputs may have different offsets, but by less than this.
constexpr Duration kLongestApart = 8s;

}  // namespace

void TwinTalk::hear(LocalTime now, const std::string& twin, ByteView note) {
  std::optional<ChannelWords> words = decode_body<ChannelWords>(note);
  if (!words) return;
  const bool asks = std::ranges::any_of(words->numbers, [](const Word& word) {
    return !word.is_idle && word.standing < ChannelNumbering::Standing::kGuessed;
  });
  if (asks || words->asks) repeat_at_ = now;
  heard_[twin] = {now, *std::move(words)};
  unheard_ = 0s;
  heard_at_ = now;
  gather();
}

void TwinTalk::gather() {
  all_ = {};
  for (const auto& [twin, heard] : heard_) {
    std::ranges::copy(heard.words.numbers, std::back_inserter(all_.numbers));
    std::ranges::copy(heard.words.marks, std::back_inserter(all_.marks));
    std::ranges::copy(heard.words.dates, std::back_inserter(all_.dates));
  }
}

bool TwinTalk::may_answer() const {
  if (all_.numbers.empty()) return unheard_ < (heard_at_ == kLongAgo ? kSilentAfter : kGoneAfter);
  const bool is_overdue = speak_at_ > heard_at_ + kRepeatEvery + kRepeatNewsAfter;
  return is_overdue || !std::ranges::all_of(all_.numbers, &Word::is_idle);
}

void TwinTalk::compare(const ChannelWords& own, Duration passed) {
  if (std::ranges::all_of(own.numbers, &Word::is_idle)) {
    unsure_ = apart_ = 0s;
    return;
  }
  const auto is_guess = [](const Word& word) {
    return word.standing < ChannelNumbering::Standing::kAgreed;
  };
  const bool is_unsure =
      std::ranges::any_of(own.numbers, is_guess) ||
      (all_.numbers.empty() &&
       std::ranges::any_of(own.marks, &ChannelMarks::Leads::may_differ_from_twin));
  unsure_ = is_unsure ? unsure_ + passed : 0s;
  const auto other = std::ranges::find_if(all_.numbers, [&](const Word& its) {
    return !its.is_idle && std::ranges::none_of(own.numbers, [&](const Word& word) {
      return word.turn.is(its.turn);
    });
  });
  apart_ = other != all_.numbers.end() ? apart_ + passed : 0s;
  if (other != all_.numbers.end()) twins_feed_ = other->turn.feed;
}

std::optional<Bytes> TwinTalk::speak(LocalTime now, ChannelWords own, bool has_frames) {
  // A stall says nothing of a twin.
  const LocalTime since = std::max(std::exchange(speak_at_, now + kLookEvery), now - 200ms);
  const Duration passed = now - since + kLookEvery;
  if (has_frames) unheard_ += passed;
  const auto is_old = [&](const auto& one) { return one.second.at + kSilentAfter < now; };
  if (std::erase_if(heard_, is_old) > 0) gather();
  compare(own, passed);
  own.asks = now > heard_at_ + kRepeatEvery + kRepeatNewsAfter && may_answer();

  if (Bytes note = encode_body(own); note != said_) {
    said_ = std::move(note);
    repeats_left_ = kRepeatsOfNews;
  } else if (now >= repeat_at_) {
    repeats_left_ = std::max(repeats_left_ - 1, 0);
  } else {
    return std::nullopt;
  }
  repeat_at_ =
      now + (repeats_left_ > 0 || (own.asks && has_frames) ? kRepeatNewsAfter : kRepeatEvery);
  return said_;
}

std::optional<std::string> TwinTalk::trouble() const {
  if (apart_ > kLongestApart) {
    return "the channel's twin has another schedule, and carries " + twins_feed_ +
           "; to join them, run `lockstep switch` for this site";
  }
  if (unsure_ <= kWaitForTwin) return std::nullopt;
  return "the channel missed a cut and its twin does not answer, so their RTP or HLS numbers may "
         "differ until it does";
}

}  // namespace lockstep
