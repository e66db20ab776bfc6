-- A rejection had the rank of a payment, and may have hidden another wallet's. All are read again.
DELETE FROM cursors;
DELETE FROM other_debits;
