#pragma once

// A random day of one site: its matches, and what operators do meanwhile. Each order goes both to
// the model and to the product's facts.

#include "core/base/random.h"
#include "core/control/decisions.h"
#include "lab/schedule/model.h"

namespace lockstep::lab {

class RandomDay {
 public:
  static constexpr model::Second kLength = 240;
  static constexpr const char* kEdge = "oslo";
  static UtcTime date_of(model::Second second) {
    return second == model::kEndless ? Period{}.until : UtcTime{1'800'000'000s} + (second * 1s);
  }

  explicit RandomDay(std::uint64_t seed);

  /// In the site's order.
  [[nodiscard]] const std::vector<std::string>& feeds() const { return feeds_; }
  [[nodiscard]] const std::string& first_feed() const { return first_feed_; }
  [[nodiscard]] const model::Site& model() const { return model_; }
  /// What the edge is told, by the date of the change.
  [[nodiscard]] const std::map<UtcTime, Decisions>& views() const { return views_; }
  /// When a right may have been taken away.
  [[nodiscard]] const std::vector<model::Second>& withdrawals() const { return withdrawals_; }
  /// Orders that only one of the model and the product has taken.
  [[nodiscard]] int disputed_orders() const { return disputed_; }
  /// A line for each order.
  [[nodiscard]] const std::string& diary() const { return diary_; }

 private:
  model::Second between(model::Second least, model::Second most);
  std::string any_feed();
  void note(const std::string& order);

  void add_match();
  void move_match(Rights::Match& match);
  void tidy();
  void grant_feed();
  [[nodiscard]] bool is_left_open(const std::string& match, model::Second extension) const;
  void give_order();
  void store_table();
  void store(const std::function<Change()>& draft, const std::function<bool()>& tell_model);
  void tell_edge();

  Random random_;
  std::vector<std::string> feeds_;
  std::string first_feed_;
  model::Site model_;
  model::Second now_ = 0;
  model::Second next_kick_off_ = 12;
  int matches_made_ = 0;
  Rights table_;
  FactMap facts_;
  std::map<UtcTime, Decisions> views_;
  std::vector<model::Second> withdrawals_;
  int disputed_ = 0;
  std::string diary_;
};

}  // namespace lockstep::lab
