# A `TransferNotify` of bytes raised `AttributeError`

**Status:** fixed.

**Found by** a model that reviewed the Mooncake engine.

**How it showed.** A transfer whose notification had bytes for its name or message raised, and sent nothing.

**Cause.** Both were taken to be text. The receiver also replaced whatever was not UTF-8.

**Fix.** Bytes are sent as they are. They arrive as text if they are UTF-8, and otherwise as bytes. Any other type raises `TypeError`.

**Test.** `test_a_notification_may_be_bytes_and_loses_none` in bindings/python/tests/mooncake_calls_test.py.
