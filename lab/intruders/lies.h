#pragma once

// Every way to get one field of one message wrong.
//
// The fields come from each type's fields(), so one that is added to a message is lied about with
// no change here. Only a new type of message needs a line in lies.cpp.

#include <string>

#include "core/base/bytes.h"
#include "core/base/identity.h"
#include "core/base/random.h"

namespace lockstep::test {

/// What is done to a field. Each kind of field reads these in its own way: a list that is at its
/// most fills the packet, and a fraction that is at its least is not a number.
enum class Twist : std::uint8_t {
  kZero,
  kMost,
  kLeast,
  kOneMore,
  kOneLess,
  /// Wrong by enough to matter, and by little enough to be believed.
  kAhead,
  kBehind,
  kFarAhead,
  kFarBehind,
  /// It keeps the value that it had when the lie began.
  kStale,
};

struct Lie {
  std::string_view message;
  std::uint8_t type = 0;
  /// The message is for the source, and travels inside a kUp.
  bool is_routed = false;
  /// Its place in fields(), at each level: ".5.0" is the first field of the sixth.
  std::string field;
  Twist twist = Twist::kZero;

  [[nodiscard]] std::string name() const;
};

/// Those about one type of message are next to each other.
const std::vector<Lie>& every_lie();
/// The lie at `index`, and more about the same message, drawn at random.
std::vector<Lie> lie_with_others(size_t index, size_t others, Random& random);

/// Alters `message`, which begins with its type. What it lacks, the field included, is made up.
/// `first` is the message as it was when the lie began, and `victim` a node to name falsely.
void tell(const Lie& lie, Bytes& message, ByteView first, NodeId victim);

}  // namespace lockstep::test
