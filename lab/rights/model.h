#pragma once

// Who should get what in a tournament, by the rules of docs/feeds.md. It shares no code with the
// product. A match has a number here, which no plan can change, and times are whole minutes.

#include <map>
#include <set>
#include <string>

namespace lockstep::lab::rights {

using Minute = int;
using Names = std::set<std::string>;
inline constexpr Minute kEndless = 1'000'000;
inline constexpr int kNoMatch = -1;

struct Match {
  std::string name;
  Names feeds;
  Minute from = 0;
  Minute until = kEndless;

  bool operator==(const Match&) const = default;
};

struct Site {
  std::string region;
  /// A taker has hubs, and any other site has edges of its own.
  Names hubs;
  Names edges;

  bool operator==(const Site&) const = default;
};

/// Of a match, or else of a feed.
struct Sale {
  std::string holder;
  int match = kNoMatch;
  std::string feed;
  Minute from = 0;
  Minute until = kEndless;

  auto operator<=>(const Sale&) const = default;
};

struct Plan {
  std::map<std::string, Site> sites;
  std::map<std::string, Names> groups;
  std::map<int, Match> matches;
  std::set<Sale> sales;
  /// By taker: the language that each of its rights in the plan selects.
  std::map<std::string, std::string> languages;

  bool operator==(const Plan&) const = default;
  [[nodiscard]] Names sites_of(const std::string& holder) const;
  [[nodiscard]] Names feeds_of(const Sale& sale) const;
};

/// What is in force.
struct Tournament {
  /// As it was last applied.
  Plan plan;
  std::set<Sale> sales;
  /// Where commands have put matches' ends.
  std::map<int, Minute> ends;
  /// By taker and feed.
  std::map<std::pair<std::string, std::string>, std::string> languages;

  [[nodiscard]] Minute end_of(int match) const;
  [[nodiscard]] bool covers(const Sale& sale, const std::string& feed, Minute at) const;
  [[nodiscard]] bool has(const std::string& site, const std::string& feed, Minute at) const;
  /// A hub has what its takers have too.
  [[nodiscard]] bool edge_has(const std::string& edge, const std::string& feed, Minute at) const;
  /// Empty for all of them.
  [[nodiscard]] std::string language_of(const std::string& taker, const std::string& feed) const;
  [[nodiscard]] std::set<Sale> granted() const;
  [[nodiscard]] std::set<Sale> withdrawn() const;
  /// Those that commands have moved, and those that the next kick-off has brought already.
  [[nodiscard]] std::map<int, Minute> ends_kept_in(const Tournament& later, Minute now) const;

  /// Once `next` is applied, and all that commands have done is kept or is dropped.
  [[nodiscard]] Tournament under(const Plan& next, bool keeps_commands, Minute now) const;
};

}  // namespace lockstep::lab::rights
