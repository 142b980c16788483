#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

#include "core/base/random.h"

namespace lockstep::lab {

/// A scenario file in the making, and the dice that it is made with.
class ScenarioText : protected Random {
 protected:
  explicit ScenarioText(Random random) : Random(random) {}

  template <class... Values>
  void line(fmt::format_string<Values...> format, Values&&... values) {
    text_ += fmt::format(format, std::forward<Values>(values)...) + "\n";
  }
  /// A `length` of 0 makes it last.
  void fault(double at, std::string_view action, std::string_view node, double length) {
    line("\n[[fault]]\nat_s = {:.3f}\ndo = \"{}\"\nnode = \"{}\"", at, action, node);
    if (length > 0) line("for_s = {:.3f}", length);
  }
  [[nodiscard]] const std::string& text() const { return text_; }

  /// Short spans are as likely as long ones.
  double span(double low, double high) { return std::exp(between(std::log(low), std::log(high))); }
  template <class T>
  const T& one_of(const std::vector<T>& choices) {
    return choices[below(choices.size())];
  }

 private:
  std::string text_;
};

}  // namespace lockstep::lab
