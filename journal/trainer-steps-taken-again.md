# Steps that were taken again came out otherwise

Going back runs the researcher's Python again, and no search can set all of its state back. Nothing noticed when the steps differed.

Their losses are now compared with the recorded ones, and a difference raises and writes no checkpoint. A loss vouches only for the
updates before it, so the steps that had run ahead are compared too, when they are next taken. A `fit` with a report also renews its
restore point, so that the script's edits of an optimizer hold.

This is a guard, and the cause is open. It does not see resuming, the steps after a lost site, or a change that moves no loss.

Tests: `test_going_back.py`.
