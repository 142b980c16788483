#pragma once

// Lines come and go, and their addresses change, while a node runs. This keeps the port told what
// each line sends from, and the links told where others can reach it.

#include <deque>

#include "app/config/lines.h"
#include "app/program/name_list.h"
#include "app/program/port.h"

namespace lockstep {

class LineWatch {
 public:
  LineWatch(Mailbox& mailbox, EventSink& events, Port& port, Links& links,
            std::vector<LineConfig> lines);

  /// Call it a few times a second.
  void tick(LocalTime now);

 private:
  void announce_own_addresses();

  Mailbox& mailbox_;
  Port& port_;
  Links& links_;
  std::vector<LineConfig> lines_;
  std::deque<NameList> public_names_;
  /// kNever while a look runs, and if no line is an interface.
  LocalTime next_look_ = kNever;
};

}  // namespace lockstep
