#include "lab/releases/later_release.h"

#include "core/base/wire_fields.h"

namespace lockstep::lab {
namespace {

thread_local bool speaks_later = true;
thread_local std::uint64_t added = 0;

}  // namespace

void speak_later_release(bool is_later) { speaks_later = is_later; }

std::uint64_t fields_added() { return added; }

void finish_as_later(FieldWriter* writer,
                     std::uint32_t last_number) asm("__wrap__ZN8lockstep11FieldWriter6finishEj");

void finish_as_later(FieldWriter* writer, std::uint32_t last_number) {
  if (!speaks_later) return;
  ++added;
  writer->add_unsigned(last_number + 1, 1000);
}

}  // namespace lockstep::lab
