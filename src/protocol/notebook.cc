#include "protocol/notebook.h"

#include <algorithm>
#include <unordered_map>
#include <utility>

namespace tenure {
namespace {

using Length = uint32_t;

// The log is rewritten when it has grown this much, so that a change costs constant time. It and
// its keeper's copy are locked in memory, so the factor is small.
constexpr size_t kLeastCompactedBytes = 16 << 10;
constexpr size_t kGrowth = 2;

// Calls `visit` with each change's name, which is its kind and key, and its fields.
template <typename Visit>
void for_each_change(std::string_view log, Visit visit) {
  for (Notebook::Note changes(log);;) {
    std::string_view name;
    std::string_view fields;
    changes.get(name, fields);
    if (name.empty()) return;
    visit(name, fields);
  }
}

}  // namespace

void Notebook::Note::take(std::string_view& text) {
  if (rest_.size() < sizeof(Length)) return;
  Length length = 0;
  take(length);
  text = rest_.substr(0, length);
  rest_.remove_prefix(text.size());
}

void Notebook::Note::take(std::string& text) {
  std::string_view view = text;
  take(view);
  text = std::string(view);
}

Notebook::Notebook(Keeper& keeper, std::string log) : keeper_(&keeper), log_(std::move(log)) {
  compact();
  inherited_ = log_;
}

size_t Notebook::begin_note(Kind kind, std::string_view key) {
  add(static_cast<Length>(1 + key.size()));
  add(kind);
  log_ += key;
  add(Length{});
  changed_ = true;
  return log_.size() - sizeof(Length);
}

void Notebook::end_note(size_t length_at) {
  const auto length = static_cast<Length>(log_.size() - length_at - sizeof(Length));
  std::memcpy(&log_[length_at], &length, sizeof length);
}

void Notebook::add(std::string_view text) {
  add(static_cast<Length>(text.size()));
  log_ += text;
}

void Notebook::clear() {
  inherited_.clear();
  for_each_change(std::exchange(log_, {}), [this](std::string_view name, std::string_view fields) {
    if (name.front() != static_cast<char>(Kind::kRoute)) return;
    add(name);
    add(fields);
  });
  kept_ = 0;
  changed_ = true;
}

void Notebook::commit() {
  last_notes_();
  if (!std::exchange(changed_, false)) return;
  if (log_.size() > kGrowth * std::max(compacted_, kLeastCompactedBytes)) compact();
  if (keeper_ != nullptr) keeper_->keep(log_, kept_);
  kept_ = log_.size();
}

void Notebook::compact() {
  std::string old = std::exchange(log_, {});
  std::unordered_map<std::string_view, std::string_view> notes;
  for_each_change(old, [&](std::string_view name, std::string_view fields) {
    if (fields.empty()) {
      notes.erase(name);
    } else {
      notes[name] = fields;
    }
  });
  for (const auto& [name, fields] : notes) {
    add(name);
    add(fields);
  }
  // It will grow as large again, and each fresh page would be a fault.
  if (old.capacity() <= 4 * kGrowth * std::max(log_.size(), kLeastCompactedBytes))
    log_ = std::move(old.assign(log_));
  compacted_ = log_.size();
  kept_ = 0;
}

std::map<std::string, Notebook::Note> Notebook::inherited(Kind kind) const {
  std::map<std::string, Note> notes;
  for_each_change(inherited_, [&](std::string_view name, std::string_view fields) {
    if (name.front() == static_cast<char>(kind)) notes.emplace(name.substr(1), fields);
  });
  return notes;
}

}  // namespace tenure
