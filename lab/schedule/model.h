#pragma once

// What one site's channel should air, by the rules of docs/feeds.md. It shares no code with the
// product. It lives through the day a second at a time and never looks back, so no order can change
// its past.

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace lockstep::lab::model {

using Second = int;
inline constexpr Second kEndless = 1'000'000;
/// For a site to draw a feed.
inline constexpr Second kNotice = 5;

struct Match {
  std::set<std::string> feeds;
  Second from = 0;
  /// kEndless while it waits for `end`.
  Second until = kEndless;
  /// When it is on again, after an `extend` that came too late.
  Second back_at = -1;
};

struct Turn {
  Second at = 0;
  std::string feed;
  Second until = kEndless;
};

struct Picture {
  std::string feed;
  std::int64_t captured_us = 0;
  std::int64_t due_us = 0;
  bool is_key = false;
};

class Site {
 public:
  Site(std::vector<std::string> feeds, const std::string& first_feed);

  // Orders, which are given in the second that tick() will play next.
  void plan(const std::string& name, const Match& match);
  void drop(const std::string& match);
  void buy(const std::string& match);
  void withdraw_match(const std::string& match);
  void grant(const std::string& feed, Second from, Second until);
  void withdraw_feed(const std::string& feed);
  // These return whether the order is taken.
  bool extend(const std::string& name, Second more);
  bool end(const std::string& name);
  bool book_switch(const std::string& feed, Second at);
  bool cancel_switches(const std::string& feed);

  /// Before any order of an operator's. Only a source's `extend` and `end` go without.
  void note_expected();
  void tick();

  [[nodiscard]] const std::vector<Turn>& turns() const { return turns_; }
  /// The times of turns of a feed that the site had not had the time to draw.
  [[nodiscard]] const std::vector<Second>& hasty_turns() const { return hasty_; }
  /// Which of the day's pictures go out. They are in the order in which they are due.
  [[nodiscard]] std::vector<bool> aired(const std::vector<Picture>& pictures) const;

 private:
  struct Grant {
    std::string feed;
    Second from = 0;
    Second until = 0;
  };
  /// A match on one feed.
  using Showing = std::pair<std::string, std::string>;

  [[nodiscard]] Second end_of(const Match& match) const;
  [[nodiscard]] bool is_granted(const std::string& feed, Second at) const;
  [[nodiscard]] bool has_right(const std::string& feed, Second at) const;
  void review_showings();
  void end_turns();
  [[nodiscard]] std::vector<Showing> claims() const;
  /// Those on `feed` need not wait.
  [[nodiscard]] std::set<std::pair<Second, std::string>> waiting_beside(
      const std::string& feed) const;
  void obey_switch(const std::string& feed);
  bool keep_switch();
  void follow_matches();
  void put_on(const std::string& feed, const std::string& match, bool is_new);

  std::vector<std::string> feeds_;
  Second now_ = 0;
  std::map<std::string, Match> matches_;
  std::set<std::string> bought_;
  std::vector<Grant> grants_;
  std::map<Second, std::string> switches_;

  /// By second, the feeds that were to have a match before the plan or the rights last changed.
  std::map<Second, std::set<std::string>> expected_;
  std::set<Showing> showings_;
  std::map<std::string, Second> drawn_since_;

  std::optional<Turn> switch_;
  Turn blackout_{.at = -kEndless};
  /// The match that the switch took off the channel. A switch back to it undoes that blackout.
  std::string left_;
  Turn blackout_before_leaving_;
  /// The kick-offs and feeds of the matches that were waiting when a switch went to another match.
  using Waiting = std::set<std::pair<Second, std::string>>;
  Waiting waiting_;
  Waiting waiting_before_leaving_;
  std::string on_;
  std::vector<Turn> turns_;
  /// For each turn, the match that it ends with. Without one it ends with the right to its feed.
  std::vector<std::string> ends_with_;
  std::vector<Second> hasty_;
};

}  // namespace lockstep::lab::model
