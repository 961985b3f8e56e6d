// An empty file beside a checkpoint's, whose name says what its member exchanged in the next step. See replay_check.h.
#pragma once

#include <cinttypes>
#include <cstdio>
#include <optional>
#include <string>

#include "base/error.h"
#include "checkpoint/generation.h"

namespace halyard::checkpoint {

struct ExchangeNote {
  // Launchers list the files that have "-step-" in their names.
  std::string text() const { return fmt::format("{:x}-next-step-{:x}-{:x}.levels", id, exchanged[0], exchanged[1]); }

  static std::optional<ExchangeNote> parse(const std::string& text) {
    ExchangeNote note;
    // NOLINTNEXTLINE(cert-err34-c): the text is made again, and compared
    std::sscanf(text.c_str(), "%" SCNx64 "-next-step-%" SCNx64 "-%" SCNx64, &note.id, note.exchanged.data(),
                &note.exchanged[1]);
    return note.text() == text ? std::optional(note) : std::nullopt;
  }

  GenerationId id = kNoGeneration;
  Exchanged exchanged{};
};

}  // namespace halyard::checkpoint
