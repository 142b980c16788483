#include "core/ledger/join.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <vector>

namespace lockstep {
namespace {

using Entry = Ledger::Entry;
using Link = Ledger::Link;
using Run = std::ranges::subrange<Ledger::Iterator>;

/// More pictures than a loss that nothing shows can put in doubt.
constexpr int kUnlikeToTellApart = 8;
/// How much of a copy without stamps is taken to pass with each picture, however long it took.
constexpr Duration kLongestUnstampedStep = 40ms;

Run after(const Ledger& ledger, Ledger::Number number) {
  return {ledger.from(number + 1), ledger.entries().end()};
}

/// How far one entry's stamp is past the other's, if both have one.
std::optional<Duration> past(const Entry& entry, const Entry& other) {
  if (!entry.clock || !other.clock) return std::nullopt;
  return ts::to_duration(ts::ticks_between(*other.clock, *entry.clock));
}

/// Whether the copy may be anywhere from here on, even behind where it was.
bool breaks(const Entry& entry) { return entry.is_seam || entry.has_new_sender(); }

bool are_whole(const Entry& one, const Entry& other) { return one.id.whole && other.id.whole; }

/// The newest entry that is whole and stamped, or null.
const Entry* newest_named(const Ledger& ledger) {
  const auto all = std::views::reverse(ledger.entries());
  const auto found = std::ranges::find_if(
      all, [](const Entry& any) { return any.id.whole && any.id.stamp && any.id.has_content; });
  return found == all.end() ? nullptr : &*found;
}

/// The entry with that picture under any stamp, if there is exactly one.
const Entry* only_one_like(const Ledger& ledger, const PictureId& id) {
  const Entry* found = nullptr;
  for (const Entry& entry : ledger.entries()) {
    if (entry.id.stamp && entry.id.picture - *entry.id.stamp == id.picture - id.stamp.value() &&
        std::exchange(found, &entry) != nullptr)
      return nullptr;
  }
  return found;
}

/// A still's keyframe seems unique until the next one comes, but the picture after it does not.
bool may_open_still(const Ledger& ledger, const Entry& entry) {
  const Entry* const next = ledger.find(entry.number + 1);
  if (next == nullptr || next->is_open) return &entry == &ledger.entries().front();
  if (!next->id.stamp) {
    const Entry* const third = ledger.find(entry.number + 2);
    return next->recurs || (third != nullptr && third->recurs);
  }
  return next->id.whole && only_one_like(ledger, next->id) == nullptr;
}

/// For Joint::restamp, by the newest picture of either that the other has had too. One that recurs,
/// as in a still or a loop, has only its stamp to name it, and so shows no difference in stamps.
std::optional<ts::Ticks> find_restamp(const Ledger& feed, const Ledger& copy) {
  const Entry* const entry = newest_named(feed);
  const Entry* const picture = newest_named(copy);
  if (entry == nullptr || picture == nullptr) return std::nullopt;
  if (feed.has(picture->id.head) || copy.has(entry->id.head)) return 0;
  for (const Entry* newest : {entry, picture}) {
    const Entry* const in_feed = only_one_like(feed, newest->id);
    const Entry* const in_copy = only_one_like(copy, newest->id);
    if (in_feed != nullptr && in_copy != nullptr && !may_open_still(copy, *in_copy) &&
        !may_open_still(feed, *in_feed) &&
        std::chrono::abs(in_copy->time - in_feed->time) < Ledger::kMostLag)
      return ts::ticks_between(in_copy->id.stamp.value(), in_feed->id.stamp.value());
  }
  return std::nullopt;
}

/// Where nothing moves, only a stamp tells a picture from the equal ones around it.
bool may_be_neighbours(const Entry& one, const Entry& other) {
  return (one.recurs_in_sender || other.recurs_in_sender) &&
         (!one.id.stamp || one.id.stamp != other.id.stamp);
}

class Comparison {
 public:
  Comparison(const Ledger& feed, const Ledger& copy, const Joint& last)
      : feed_(feed), copy_(copy), tip_(feed.entries().back()), joint_(last) {
    // A copy that has gone its own way for so long is not merely ahead.
    const Run own = unpaired();
    if (joint_.pair && !own.empty() && is_stale(own.front()) && is_stale(own.front(), own.back()))
      unplace();
  }

  Joint result() {
    find_pairs();
    prefer_nearer_round();
    if (!joint_.is_told_apart && is_contradicted()) {
      unplace();
      joint_.is_told_apart = true;
    }
    if (const Entry* first = first_sure()) judge(*first);
    return joint_;
  }

 private:
  void unplace() {
    joint_.pair.reset();
    joint_.is_proven = joint_.is_remuxed = joint_.is_group_remuxed = false;
  }

  [[nodiscard]] bool is_stale(const Entry& picture) const { return is_stale(picture, tip_); }
  static bool is_stale(const Entry& picture, const Entry& newer) {
    return picture.time < newer.time - Ledger::kMemory;
  }

  [[nodiscard]] Run unpaired() const {
    return joint_.pair ? after(copy_, joint_.pair->copy) : Run(copy_.entries());
  }
  [[nodiscard]] Run unreached() const {
    return joint_.pair ? after(feed_, joint_.pair->feed) : Run(feed_.entries());
  }
  [[nodiscard]] bool follows_pair(const Entry& picture) const {
    return joint_.pair && picture.number == joint_.pair->copy + 1 && picture.link == Link::kFollows;
  }

  /// A picture that is still arriving can be found by its head, but does not place the copy yet.
  void find_pairs() {
    bool is_unbroken = joint_.pair.has_value();
    for (const Entry& picture : unpaired()) {
      is_unbroken &= !breaks(picture);
      const Entry* equal = find_equal(picture, is_unbroken);
      if (breaks(picture) || equal != nullptr)
        is_astray_ = equal == nullptr && joint_.pair && may_be_behind(picture, picture, 0s);
      if (equal == nullptr) {
        const Entry* next = follows_pair(picture) ? feed_.find(joint_.pair->feed + 1) : nullptr;
        if (next != nullptr && next->hole == 0s && picture.hole == 0s &&
            are_whole(*next, picture) && next->id.has_content && picture.id.has_content)
          joint_.is_proven = false;
      } else if (picture.is_open) {
        has_open_equal_ = true;
      } else {
        pair(*equal, picture);
        is_unbroken = true;
      }
    }
  }

  void pair(const Entry& entry, const Entry& picture) {
    joint_.pair = {entry.number, picture.number, picture.time - entry.time};
    if (!are_whole(entry, picture) || !picture.id.has_content) return;
    const bool has_same_bytes = entry.id.bytes == picture.id.bytes;
    if (entry.id.picture != picture.id.picture) {
      joint_.is_proven = false;
      return;
    }
    joint_.is_proven |= has_same_bytes || picture.id.keyframe;
    joint_.is_told_apart = false;
    if (picture.id.keyframe) joint_.is_remuxed = std::exchange(joint_.is_group_remuxed, false);
    if (joint_.is_proven && !has_same_bytes) joint_.is_remuxed = joint_.is_group_remuxed = true;
  }

  /// `is_unbroken`: the copy has run on since its last equal picture.
  [[nodiscard]] bool are_equal(const Entry& entry, const Entry& picture, bool is_unbroken) const {
    // A loss that nothing shows changes a picture, but not its head and the stamp in it.
    if (!are_whole(entry, picture) || entry.id.picture != picture.id.picture)
      return are_whole(entry, picture) ? is_unbroken && picture.id.stamp : !joint_.is_told_apart;
    return !joint_.is_told_apart || picture.id.keyframe || entry.id.bytes == picture.id.bytes;
  }

  [[nodiscard]] const Entry* find_equal(const Entry& picture, bool is_unbroken) const {
    const bool follows = follows_pair(picture);
    if (const Entry* next = follows ? feed_.find(joint_.pair->feed + 1) : nullptr;
        next != nullptr && next->id.head == picture.id.head &&
        are_equal(*next, picture, is_unbroken))
      return next;
    if (!picture.id.has_content) return nullptr;

    const Entry* ahead = nullptr;
    const Entry* behind = nullptr;
    const auto distance = [&](const Entry& entry) {
      return std::chrono::abs(entry.time - picture.time);
    };
    feed_.for_each_with(picture.id.head, [&](const Entry& entry) {
      if (distance(entry) >= Ledger::kMemory || !are_equal(entry, picture, is_unbroken)) return;
      if (joint_.pair && entry.number <= joint_.pair->feed) {
        behind = &entry;
      } else if (!may_be_neighbours(entry, picture) &&
                 (ahead == nullptr || (!follows && distance(entry) < distance(*ahead)))) {
        ahead = &entry;
      }
    });
    if (ahead != nullptr) return ahead;
    if (behind == nullptr) return nullptr;
    const bool is_back =
        (is_astray_ && !is_next_round(*behind, picture)) || goes_back_to(*behind, picture);
    return is_back ? behind : nullptr;
  }

  /// The entry with which its run began, or else the oldest.
  [[nodiscard]] Ledger::Iterator opening_of(const Entry& entry) const {
    auto opening = feed_.from(entry.number);
    while (!opening->is_seam && opening != feed_.entries().begin()) --opening;
    return opening;
  }

  /// Whether one sender has had the time to begin its clip again and come to the entry.
  [[nodiscard]] bool is_next_round(const Entry& entry, const Entry& picture) const {
    return opening_of(entry)->id.keyframe &&
           std::ranges::none_of(unpaired(), &Entry::has_new_sender) &&
           entry.time - opening_of(entry)->time < picture.time - tip_.time + kLongestUsualPause;
  }

  /// The copy brings a picture from before where it was. A slower sender does that, and so does a
  /// clip that loops, which must play. A loop goes back to a beginning that it has itself had
  /// before.
  [[nodiscard]] bool goes_back_to(const Entry& entry, const Entry& picture) const {
    const Duration step = picture.step.value_or(1ms);
    if (!breaks(picture) && (step > 0s || (step == 0s && picture.link == Link::kFollows)))
      return false;
    // The feed went on otherwise from there, so the copy is in an earlier round than it seemed.
    if (const Entry* next = follows_pair(picture) ? feed_.find(joint_.pair->feed + 1) : nullptr;
        next != nullptr && next->hole == 0s)
      return true;
    const Run since{feed_.from(entry.number + 1), unreached().begin()};
    const bool is_other_round = std::ranges::any_of(since, &Entry::is_seam);
    if (is_other_round && (!breaks(picture) || since.back().recurs)) return false;

    if (picture.opens_round) return false;
    // The step is the stream's own, as when one of several programs repeats.
    if (picture.has_passed_legs && picture.recurs && follows_pair(picture) &&
        picture.id.bytes != entry.id.bytes && !joint_.is_remuxed)
      return false;
    auto opening = opening_of(entry);
    if (!opening->is_seam) return true;
    // A muxer sends its tables ahead of the first picture.
    while (!opening->id.has_content) ++opening;
    if (opening->number == entry.number)
      return !picture.recurs || (picture.link == Link::kNewSender && !picture.id.keyframe) ||
             ((step == 0s || &entry == &tip_) && picture.link != Link::kNewStream);
    // A clip may lose the start of a round.
    const auto at = copy_.from(picture.number);
    const Duration silence = at == copy_.entries().begin() ? 0s : at->time - std::prev(at)->time;
    const bool may_loop =
        entry.recurs || (entry.time - opening->time < silence && is_next_round(entry, picture));
    return !(may_loop && picture.is_seam && past(entry, *opening) < silence + kLongestUsualPause);
  }

  /// Whether the copy's past fits `lag` far better than `other_lag`. A loop fits lags
  /// that are a round apart alike, but for its losses. A stream that went back once does not.
  [[nodiscard]] bool past_rules_out(Duration other_lag, Duration lag) const {
    // The copy may have changed its muxer meanwhile, and so its stamps. But in a still they are all
    // that tells one picture from another.
    return past_rules_out(other_lag, lag, /*by_stamps=*/false) ||
           past_rules_out(other_lag, lag, /*by_stamps=*/true);
  }

  [[nodiscard]] bool past_rules_out(Duration other_lag, Duration lag, bool by_stamps) const {
    const Duration half_round = std::chrono::abs(lag - other_lag) / 2;
    const auto name = [by_stamps](const Entry& any) {
      return any.id.head - (by_stamps ? 0 : any.id.stamp.value_or(0));
    };
    std::set<std::pair<std::uint64_t, LocalTime>> played;
    for (const Entry& entry : feed_.entries()) played.emplace(name(entry), entry.time);
    const auto fits = [&](const Entry& picture, Duration any_lag) {
      const LocalTime due = picture.time - any_lag;
      return played.lower_bound({name(picture), due - half_round}) !=
             played.lower_bound({name(picture), due + half_round});
    };
    int fit = 0;
    int fit_other = 0;
    for (const Entry& picture : copy_.entries()) {
      if (picture.time - std::max(lag, other_lag) < feed_.entries().front().time ||
          picture.time - std::min(lag, other_lag) > tip_.time || (by_stamps && !picture.id.stamp))
        continue;
      if (fits(picture, lag)) ++fit;
      if (fits(picture, other_lag)) ++fit_other;
    }
    return 2 * fit > 3 * fit_other;
  }

  /// In a loop, a copy may first be found a round behind or ahead of where it is.
  void prefer_nearer_round() {
    if (!joint_.pair) return;
    const auto pair_if_nearer = [&](const Entry& entry, const Entry& picture) {
      const Duration lag = picture.time - entry.time;
      if (!picture.is_open && (entry.recurs || picture.recurs) &&
          !may_be_neighbours(entry, picture) && are_equal(entry, picture, false) &&
          std::chrono::abs(lag) < std::chrono::abs(joint_.pair->lag) / 2 &&
          !past_rules_out(lag, joint_.pair->lag))
        pair(entry, picture);
    };
    const Entry& newest = copy_.entries().back();
    copy_.for_each_with(tip_.id.head, [&](const Entry& any) { pair_if_nearer(tip_, any); });
    feed_.for_each_with(newest.id.head, [&](const Entry& any) { pair_if_nearer(any, newest); });
  }

  /// Whether the copy has had other pictures where the feed, by its stamps, lacks none. Across a
  /// restart one stream has two pictures for a stamp, so only the newest run of each counts.
  [[nodiscard]] bool is_contradicted() const {
    const auto last_run = [](const Run& run) {
      const auto seam = std::ranges::find_if(std::views::reverse(run), breaks).base();
      return Run{seam == run.begin() ? seam : std::prev(seam), run.end()};
    };
    const Run pictures = last_run(unpaired());
    if (pictures.empty()) return false;
    const Run entries = last_run(unreached());
    if (entries.empty() || (joint_.pair && (breaks(pictures.front()) || breaks(entries.front()))))
      return false;
    const auto may_be_in_earlier_run = [&](const Entry& entry) {
      return entry.hole > 0s && may_lie_before(entry, pictures.back(), 0s);
    };
    if (std::any_of(unreached().begin(), entries.begin(), may_be_in_earlier_run)) return false;
    int unlike = 0;
    for (const Entry& picture : pictures) {
      if (!picture.id.stamp || !picture.id.whole || !picture.id.has_content) continue;
      const auto entry = std::ranges::partition_point(
          entries, [&](const Entry& any) { return past(picture, any).value_or(1s) > 0s; });
      if (entry == entries.end() || !entry->id.whole || entry->id.picture == picture.id.picture)
        continue;
      const bool has_same_stamp = entry->id.stamp == picture.id.stamp;
      if (has_same_stamp && picture.id.keyframe && entry->id.keyframe) return true;
      if (has_same_stamp || (entry != entries.begin() && entry->step && entry->hole == 0s))
        ++unlike;
    }
    return unlike >= kUnlikeToTellApart;
  }

  /// An entry without a clock, such as the tables that open a stream, takes its place from the next
  /// that has one.
  [[nodiscard]] bool is_ruled_out_by_next_stamp(const Entry& entry, const Entry& picture) const {
    bool has_had_picture = std::any_of(feed_.entries().begin(), feed_.from(entry.number),
                                       [](const Entry& any) { return any.id.has_content; });
    bool may_have_restarted = false;
    for (const Entry& next : Run(feed_.from(entry.number), feed_.entries().end())) {
      may_have_restarted |= has_had_picture && (next.hole > 0s || breaks(next));
      has_had_picture |= next.id.has_content;
      if (!next.clock) continue;
      const std::optional<Duration> before = past(next, picture);
      if (!before) return false;
      if (may_have_restarted) return *before < -kLongestUsualPause && *before > -Ledger::kMemory;
      return *before < (picture.id.stamp ? 0s : -kLongestUsualPause) ||
             *before + (picture.time - next.time) >= Ledger::kMemory;
    }
    return false;
  }

  /// Whether by its stamp the picture may be one that the feed lacks just before the entry.
  [[nodiscard]] bool may_lie_before(const Entry& entry, const Entry& picture, Duration run) const {
    const std::optional<Duration> before = past(entry, picture);
    // Any picture may lie before the first entry, however long ago the copy had it.
    const bool is_first = &entry == &feed_.entries().front();
    if (!before) {
      return (run <= entry.hole || (is_first && copy_.entries().back().clock && tip_.clock)) &&
             !is_ruled_out_by_next_stamp(entry, picture);
    }
    const Duration doubt = entry.id.stamp && picture.id.stamp ? 0s : kLongestUsualPause;
    const bool fits = *before < entry.hole + doubt || is_first;
    // Two muxers may give neighbouring scrambled pictures one PCR. But a sender that takes the
    // place of one that was placed, at the very stamp of an entry, is an encoder that has
    // restarted.
    const bool is_before = joint_.pair ? *before > -doubt : *before >= -doubt;
    if (is_before && fits && *before + (picture.time - entry.time) < Ledger::kMemory) return true;
    // The end of the run before a restart may be missing too.
    const auto at = feed_.from(entry.number);
    if (!entry.is_seam || at == feed_.entries().begin()) return false;
    const Duration beyond = past(picture, *std::prev(at)).value_or(0s);
    return beyond > 0s && beyond < entry.time - std::prev(at)->time;
  }

  /// The feed's entries that follow a hole.
  [[nodiscard]] const std::vector<const Entry*>& holes() const {
    if (holes_) return *holes_;
    holes_.emplace();
    for (const Entry& entry : feed_.entries()) {
      if (entry.hole > 0s) holes_->push_back(&entry);
    }
    return *holes_;
  }

  /// Whether a copy that has broken at `opening` may have gone to a hole that it had passed, or one
  /// that was never placed may be in any. `run` is how much it has brought since its last equal.
  [[nodiscard]] bool may_be_behind(const Entry& picture, const Entry& opening, Duration run) const {
    return std::ranges::any_of(holes(), [&](const Entry* entry) {
      if (picture.time - entry->time >= Ledger::kMemory ||
          (joint_.pair && entry->number > joint_.pair->feed))
        return false;
      // Where the copy has itself begun afresh before, it may do so again.
      const bool may_be_there = !joint_.pair || opening.link == Link::kNewSender ||
                                (opening.link != Link::kNewStream && !entry->is_seam &&
                                 past(*entry, picture) > 0s && past(*entry, picture) < entry->step);
      return may_be_there && may_lie_before(*entry, picture, run);
    });
  }

  /// Whether a picture that the feed has not had may belong in one of its holes. `opening` is null
  /// if the copy has not broken since its last equal picture.
  [[nodiscard]] bool may_have_passed(const Entry& picture, const Entry* opening,
                                     Duration run) const {
    if (opening != nullptr && may_be_behind(picture, *opening, run)) return true;
    // A restart may hide in a hole that lies ahead of the copy, so stamps say nothing there. Only a
    // run that is longer than those holes is sure to be out of them.
    Duration room{};
    for (const Entry* entry : holes()) {
      if (joint_.pair && entry->number > joint_.pair->feed &&
          picture.time - entry->time < Ledger::kMemory)
        room += entry->hole;
    }
    if (room > 0s && run <= room) return true;
    const Run rest = unreached();
    return opening == nullptr && !rest.empty() && std::ranges::none_of(rest, breaks) &&
           past(picture, tip_).value_or(1s) <= 0s;
  }

  /// The copy's first picture from which on none can have passed. Null if there is none.
  [[nodiscard]] const Entry* first_sure() const {
    const Run pictures = unpaired();
    if (pictures.empty() || has_open_equal_) return nullptr;
    if (joint_.is_told_apart) return &pictures.front();
    const bool goes_straight_on = joint_.pair && joint_.pair->feed >= tip_.number;
    if (goes_straight_on && std::ranges::none_of(pictures, breaks)) return &pictures.front();

    const Entry* first = nullptr;
    const Entry* opening = nullptr;
    Duration run{};
    for (auto at = pictures.begin(); at != pictures.end(); ++at) {
      if (at != pictures.begin() && at->hole == 0s && !at->is_seam) {
        run += at->step.value_or(std::min(at->time - std::prev(at)->time, kLongestUnstampedStep));
      }
      const bool opens = breaks(*at) || (!joint_.pair && at == pictures.begin());
      if (opens) opening = &*at;
      if (first != nullptr && !opens) continue;
      if (is_stale(*at) || may_have_passed(*at, opening, run)) {
        first = nullptr;
      } else if (first == nullptr) {
        first = &*at;
      }
    }
    return first;
  }

  void judge(const Entry& first) {
    using enum Joint::Verdict;
    const bool is_at_tip = joint_.pair && joint_.pair->feed >= tip_.number;
    const std::optional<Duration> ahead = past(first, tip_);
    const bool has_broken =
        std::any_of(unpaired().begin(), copy_.from(first.number + 1), [](const Entry& picture) {
          return picture.has_new_sender() || (picture.is_seam && picture.step <= 0s);
        });
    joint_.first = first.number;
    if (!joint_.is_proven) {
      joint_.verdict = kCut;
    } else if (is_at_tip && follows_pair(first)) {
      joint_.verdict = kNext;
    } else {
      joint_.verdict = !has_broken && ahead.value_or(0s) > -kLongestUsualPause ? kGap : kCut;
    }
    const bool fits = !ahead || (*ahead > -kLongestUsualPause && *ahead < Ledger::kMemory);
    joint_.may_be_ahead = !joint_.is_told_apart && (joint_.pair || fits) &&
                          copy_.entries().back().time - first.time < Ledger::kMostLag;
  }

  const Ledger& feed_;
  const Ledger& copy_;
  const Entry& tip_;
  Joint joint_;
  /// The copy's newest picture is still arriving, and the feed has had its head.
  bool has_open_equal_ = false;
  /// The copy has gone back to what may be a hole, so its next equal picture may be an early one.
  bool is_astray_ = false;
  mutable std::optional<std::vector<const Entry*>> holes_;
};

}  // namespace

Joint join(const Ledger& feed, const Ledger& copy, const Joint& last) {
  Joint joint = last;
  joint.verdict = Joint::Verdict::kWait;
  joint.may_be_ahead = false;
  if (copy.entries().empty()) return joint;
  if (feed.entries().empty())
    return {.verdict = Joint::Verdict::kCut, .first = copy.entries().front().number};
  // The feed has been cut back to before the pair, whose number will stand for another picture.
  if (joint.pair && joint.pair->feed > feed.entries().back().number) joint.pair.reset();
  return Comparison(feed, copy, joint).result();
}

Joint join_any_muxer(const Ledger& feed, const Ledger& copy, Joint last) {
  ts::Ticks restamp = last.pair ? last.restamp : 0;
  if (!last.pair || std::ranges::any_of(after(copy, last.pair->copy), breaks) ||
      std::ranges::any_of(after(feed, last.pair->feed), &Entry::is_seam))
    restamp = find_restamp(feed, copy).value_or(restamp);
  if (restamp != last.restamp) last = {.restamp = restamp};
  if (restamp == 0) return join(feed, copy, last);
  return join(feed, copy.restamped(last.pair ? last.pair->copy : 0, restamp), last);
}

}  // namespace lockstep
