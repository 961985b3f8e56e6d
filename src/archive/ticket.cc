#include "archive/ticket.h"

#include <fmt/format.h>

#include <algorithm>

#include "archive/names.h"

namespace halyard::archive {

std::string Ticket::name(std::string_view kind) const {
  return fmt::format("{}-{}-{}-{:x}-{:x}", kind, number, incarnation, holder, kernel);
}

std::vector<Ticket> Ticket::among(std::span<const std::string> names, std::string_view kind) {
  std::vector<Ticket> tickets;
  for (const std::string& name : names) {
    const Ticket ticket{number_in(name, 1), static_cast<Incarnation>(number_in(name, 2)), number_in(name, 3, 16),
                        number_in(name, 4, 16)};
    if (ticket.name(kind) == name) tickets.push_back(ticket);
  }
  std::ranges::sort(tickets);
  return tickets;
}

}  // namespace halyard::archive
