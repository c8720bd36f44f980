# `delete` checked for paid rentals only before its question

**Found by** a model-run review of the storefront.

**Symptom.** A rental that was paid while `delete` waited for "y" did not stop the deletion.

**Cause.** The storefront was asked once, before the question, which can stay open for any time.

**Fix.** It is asked again after the answer.

**Cost.** One more request on a terminal.

**Test.** `delete_asks_the_storefront_again_after_its_question`.
