#pragma once

// Reed-Solomon parity over any small set of symbols. The rows of one set form a Cauchy matrix, so
// any n of them replace any n lost members.

#include <vector>

#include "core/feed/symbol.h"

namespace lockstep {

inline constexpr size_t kMaxGroupMembers = 128;
inline constexpr size_t kMaxParityRows = 128;
/// From a group's first member to its last.
inline constexpr size_t kMaxGroupSpan = 256;

/// What the member at `rank` is multiplied by in `row`, which is taken modulo kMaxParityRows.
std::uint8_t parity_coefficient(std::uint8_t row, size_t rank);

/// sum += factor * symbol, in GF(256). `sum` is at least as long.
void add_multiple(MutableBytes sum, std::uint8_t factor, ByteView symbol);

/// How many parity rows bring `members` symbols, each sent once, through `loss` with a chance of
/// failure of at most `risk`.
size_t parity_rows_needed(size_t members, double loss, double risk);

/// Rebuilds lost symbols from parity, also when groups overlap or come from different parents.
class ParityDecoder {
 public:
  struct Term {
    Seq seq;
    std::uint8_t factor;
  };
  /// The sum of the terms, which are in rising order, is `sum`.
  struct Equation {
    std::vector<Term> terms;
    Bytes sum;
  };

  void add(Equation equation);
  /// An unknown has arrived by other means.
  void substitute(Seq seq, ByteView symbol);
  /// An equation of one term with the factor 1.
  std::optional<Equation> take_solved();

  /// Whether `seq` will follow once the earlier unknowns are here, so nobody need send it.
  [[nodiscard]] bool covers(Seq seq) const;
  /// Forgets what depends on symbols that will never come.
  void drop_before(Seq seq);
  void clear() { equations_.clear(); }

 private:
  // In reduced echelon form: each one's last term has the factor 1 and is in no other. The last is
  // chosen because the symbols that are then asked for have the earliest deadlines.
  std::vector<Equation> equations_;
};

}  // namespace lockstep
