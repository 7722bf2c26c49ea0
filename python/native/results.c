#include "native.h"

static PyObject* values;

bool load_values(void) {
  values = PyImport_ImportModule("tenure._values");
  return values != NULL;
}

// Whoever wrote the disks chose a host's name, and a message may quote a bad lease name.
static PyObject* from_text(const char* text) {
  if (text == NULL) Py_RETURN_NONE;
  return PyUnicode_DecodeUTF8(text, (Py_ssize_t)strlen(text), "replace");
}

static PyObject* view_holder(const tenure_holder* holder) {
  if (holder == NULL) Py_RETURN_NONE;
  return PyObject_CallMethod(values, "Holder", "NIIKNy#Idd", from_text(holder->host_name),
                             holder->host_id, holder->epoch, (unsigned long long)holder->generation,
                             PyBool_FromLong(holder->shared), holder->value,
                             (Py_ssize_t)holder->value_size, holder->pid, holder->silent_us / 1e6,
                             holder->moves_in_us / 1e6);
}

// Takes over `item`, and drops the tuple if there is none.
static void put(PyObject** tuple, size_t index, PyObject* item) {
  if (item == NULL || PyTuple_SetItem(*tuple, (Py_ssize_t)index, item) < 0) Py_CLEAR(*tuple);
}

PyObject* from_holder(tenure_holder* holder) {
  PyObject* result = view_holder(holder);
  tenure_holder_free(holder);
  return result;
}

static PyObject* view_holders(const tenure_holder* const* holders, size_t count) {
  PyObject* tuple = PyTuple_New((Py_ssize_t)count);
  for (size_t i = 0; tuple != NULL && i < count; ++i) put(&tuple, i, view_holder(holders[i]));
  return tuple;
}

PyObject* from_lease(tenure_lease* lease) {
  PyObject* result = PyObject_CallMethod(
      values, "make_lease_state", "NNNNNNNNIINN", from_text(lease->name),
      view_holder(lease->holder), view_holders(lease->readers, lease->reader_count),
      PyBool_FromLong(lease->offered), view_holders(lease->claimants, lease->claimant_count),
      from_text(lease->state), from_text(lease->waits_for), view_holder(lease->last_holder),
      lease->undrained, lease->image_disks, from_text(lease->image), from_text(lease->guest));
  tenure_lease_free(lease);
  return result;
}

PyObject* from_loss(tenure_loss* loss) {
  PyObject* leases = PyTuple_New((Py_ssize_t)loss->lease_count);
  for (size_t i = 0; leases != NULL && i < loss->lease_count; ++i)
    put(&leases, i, from_text(loss->leases[i]));
  PyObject* result = PyObject_CallMethod(values, "Loss", "Nd", leases, loss->time_left_us / 1e6);
  tenure_loss_free(loss);
  return result;
}

static PyObject* view_guest(const tenure_guest* guest) {
  if (guest == NULL) Py_RETURN_NONE;
  return PyObject_CallMethod(values, "make_guest", "NNiKI", from_text(guest->name),
                             from_text(guest->kind), guest->priority,
                             (unsigned long long)guest->memory_bytes, guest->image_disks);
}

static PyObject* view_lost_lease(const tenure_lost_lease* lease) {
  return PyObject_CallMethod(values, "make_lost_lease", "NKNIIsNII", from_text(lease->name),
                             (unsigned long long)lease->generation, from_text(lease->host_name),
                             lease->host_id, lease->image_disks, lease->definition,
                             view_guest(lease->guest), lease->tries, lease->hosts_lost);
}

PyObject* from_lost_list(tenure_lost_list* list) {
  PyObject* leases = PyTuple_New((Py_ssize_t)list->lease_count);
  for (size_t i = 0; leases != NULL && i < list->lease_count; ++i)
    put(&leases, i, view_lost_lease(list->leases[i]));
  PyObject* result =
      PyObject_CallMethod(values, "LostList", "NK", leases, (unsigned long long)list->unlisted);
  tenure_lost_list_free(list);
  return result;
}

PyObject* from_definition(tenure_definition* definition) {
  PyObject* result = PyObject_CallMethod(values, "Definition", "Ny#", view_guest(definition->guest),
                                         definition->body, (Py_ssize_t)definition->body_size);
  tenure_definition_free(definition);
  return result;
}

static PyObject* view_error(const tenure_error* error) {
  return PyObject_CallMethod(values, "make_error", "iNNNI", error->code, from_text(error->message),
                             from_text(error->lease), view_holder(error->holder), error->disks);
}

PyObject* from_error(tenure_error* error) {
  PyObject* result = PyErr_Occurred() ? NULL : view_error(error);
  tenure_error_free(error);
  return result;
}

static PyObject* raise_value(PyObject* exception) {
  if (exception != NULL) PyErr_SetObject((PyObject*)Py_TYPE(exception), exception);
  Py_XDECREF(exception);
  return NULL;
}

PyObject* raise_error(tenure_error* error) { return raise_value(from_error(error)); }

PyObject* refuse(const char* message) {
  return raise_value(view_error(&(tenure_error){.code = TENURE_REFUSED, .message = message}));
}
