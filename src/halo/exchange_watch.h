// Tells which arrays the process's grids exchange, for as long as the object lives.
#pragma once

#include <cstddef>
#include <functional>

namespace halyard {

class Field;

class ExchangeWatch {
 public:
  // It runs on the thread that starts the exchange, and never on two at once.
  using Observer = std::function<void(size_t index, const Field& field)>;

  explicit ExchangeWatch(Observer observer);
  ExchangeWatch(const ExchangeWatch&) = delete;
  ~ExchangeWatch();

  // It takes no lock while there is no watch.
  static void report(size_t index, const Field& field);

 private:
  const Observer observer_;
  ExchangeWatch* next_ = nullptr;
};

}  // namespace halyard
